# NG6. After an outage, a lag that wanders counts as a draining queue

**Status:** fixed

**Found by** an independent check of the fixes for receivers.

**How it showed.** After an outage of 30 s, a Collector without a queue forwarded spans that were 0 to 15 s old. Minutes later, other traces still waited 45 s.

**Cause.** The fix of [NI7](ni7-clock-ahead-hides-a-queue.md) took any move of the lag for draining.

**Fix.** Only a new highest lag counts, or a new lowest since that (`receive/src/sender_queues/recovery.rs`).

**What remains.** A wandering lag sets such a record ever more rarely. Each halts the output for 5 s.

**Tests.** `cargo test -p etg-receive a_lag_that_wanders`.
