# 71. A receiver that is lost and not replaced makes all traces late and marked for ten minutes

**Status:** open
**Known issue:** If a receiver is killed or its machine is lost, and none is started at the same address, all traces wait about 24 s and are marked `receiver_outage` for ten minutes. Stop receivers with SIGTERM. After a kill, start one on the same machine and ports, which you may then stop.

**How it showed.** One of two receivers was killed. A minute later, all 20 new traces waited 16.7 s and were marked `receiver_outage`.
**Cause.** A sender that exports rarely finds out that its receiver's machine is gone only when a request has hung for 10 s, and an SDK then drops it. If only the process was killed, nothing hangs. But the planner sees the same silence in both cases.
**Fix.** None yet. Ending the wait with the failover cuts traces short, as `a_quiet_sender_meets_a_lost_receiver_long_after_the_outage` and two more scripts demand it for a lost machine, and whole traces come before prompt ones. A fix needs evidence that the machine is up and the process is gone: a refused connection to its address, or a lock that it held in a log in a folder. Since [bug 112](112-replaced-elsewhere.md), a replacement at another address does not end the wait either.
**Cost.** None.
**Tests.** `cargo test -p etg-sim --test scripted not_replaced_costs_nothing`, which is expected to fail.
