# 457. One sender's bad link cuts its traces short, without a mark

**Status:** fixed for steady senders

**How it showed.** One of two connected senders was cut off for 8 s. Its request did not even time out, but the span in it came after its trace was out.

**Cause.** A receiver probed only eight connections, and dismissed a silent one as soon as any other was heard. Nothing said which traces had come on it.

**Fix.** [Exposure](../exposure.md): every connection is probed, each record notes its connection, and just the traces with a span from a failed one wait.

**Cost.** See there.

**Not covered.** A trace that has no span from the sender yet, and no open end, neither waits nor is marked. The case 457 shows that. When such a trace is due, a sender that is cut off looks like a client that has vanished,
and that must neither delay nor mark the traces of others (`the_trace_of_a_client_that_vanishes_is_marked_after_the_hold`). It was tried to hold all traces while a connection is silent. The case then passed, and that test and `a_client_that_vanishes_or_hears_nothing_…` failed.
No rule can pass both, as the two histories have the same packets until the link heals after 20 s, and the trace is due after 10 s. Nor would it help to learn which senders take part in which traces: a pod that has lost power took part in the same ones.

**Tests.** `cargo test -p etg --test program one_sender::`, and `cargo test -p etg-core --lib exposing`.

**Later.** All traces wait for a sender that was steady, which the clients in those two tests are not: see [Following the senders' progress](../senders-progress.md). The case passes.
