# 457. One sender's bad link cuts its traces short, without a mark

**Status:** fixed

**How it showed.** One of two connected senders was cut off for 8 s. Its request did not even time out, but the span in it came after its trace was out.

**Cause.** A receiver probed only eight connections, and dismissed a silent one as soon as any other was heard. Nothing said which traces had come on it.

**Fix.** [Exposure](../exposure.md): every connection is probed, each record notes its connection, and just the traces with a span from a failed one wait.

**Cost.** See there.

**Not covered.** A trace that has no span from the sender yet, and no open end, neither waits nor is marked. The case 457 shows that. When such a trace is due, a sender that is cut off looks like a client that has vanished,
and that must neither delay nor mark the traces of others (`the_trace_of_a_client_that_vanishes_is_marked_after_the_hold`). No fix was built. One would have to learn which senders take part in which traces.

**Tests.** `cargo test -p etg --test program one_sender::`, and `cargo test -p etg-core --lib exposing`.
