# IN10. Spans that are dropped in gRPC's backoff leave no mark

**Status:** fixed

**How it showed.** In an independent check of the intake, the only receiver was away for 122 s. A sender's channel went on failing its batches for over 36 s after the return. 53 to 90 traces lacked a span and were called complete.

**Cause.** The wait allowed for the channel's backoff, but the mark ended 10 s after a receiver was back.

**Fix.** The mark lasts until 10 s after every channel can have connected again. It does not end when the sender's resource is heard: instances share resources, and each has a channel of its own.

**Cost.** With gRPC senders, traces are marked for three quarters of the outage's length after it, up to 144 s, even if they are whole.

**Tests.** `cargo test -p etg-planner a_grpc_channel_may_fail`, and the case IN10.
