# 151. Beside a lost collector, records that Kafka has deleted stop the output without a word of them

**Status:** fixed

**How it showed.** In the fresh seed 203041000026. With five collectors, of which one had vanished, and four assemblers, the work never went on and never halted.

**Cause.** Four collectors answer that the records are gone, and the call then waits for the fifth. After a second of that the leader counts as stuck. Another takes over and makes the same call, so none ever gets its outcome.

**Fix.** Once all collectors were asked, and more have reported the change than are silent or have not looked, the call fails with that change. That holds for a topic and a log of requests, which all collectors share.
At first it held for files too, and an independent check halted the cluster by that: two copies lagged, and the collector with the good one was paused for a second.

**Cost.** None.

**Tests.** `cargo run -p etg-sim -- --frozen gap_is_never_named_beside_a_lost_collector` and `cargo test -p etg-cluster a_silent_minority`. For files, `cargo test -p etg-sim --test scripted two_short_copies`.
