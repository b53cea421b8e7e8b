# 240. A new leader takes a dead receiver's last fault for a present one

**Status:** fixed

**How it showed.** In an independent check with real processes. Three receivers were killed while they could not reach the bucket, and were restarted. The leader changed twice in the next minutes. Each time, the status said for a moment that those receivers refuse
requests. 303 whole traces that began 20 to 46 s after the last fault were marked `receiver_outage`.

**Cause.** A dead receiver's last report stays in the log for 90 s. A new planner recognised it as old only if it said that the receiver was ready.

**Fix.** A report that tells of a fault counts as old too, if the plans have seen it and 16 cuts have found no newer one.

**Cost.** None.

**Tests.** `cargo test -p etg-core a_dead_receivers_last_fault`.
