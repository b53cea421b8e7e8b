# NC2. After a full log, gRPC's backoff is not waited for

**Status:** fixed

**How it showed.** In an independent check of the core, a log behind HAProxy was full for two minutes, and then got room. 62 to 107 of about 350 traces were partial, 5 to 7 of them unmarked.

**Cause.** The model assumed that the receivers of a full log keep their connections. But they are not ready, so a balancer closes those, and gRPC channels back off on their own.

**Fix.** A full log gets the same backoff as a time without any receiver. So do the faults that prolong it, and the mark after it is written off.

**Cost.** With gRPC senders, traces wait up to 144 s longer after a full log, and the log stays pinned for as long.

**Tests.** `cargo test -p etg-planner after_a_full_log_grpc`, and the case NC2.
