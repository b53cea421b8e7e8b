# 301. A pause of just under 2.5 s can count as a receiver's fault

**Status:** fixed

**How it showed.** In [an independent check](../check-of-the-fixes.md): `lab/checks/receivers/run ETG --seed 109076095 close-calls`. All nodes were paused for 3.4 s, for 2.4 s, and for 1.9 s. Whole traces from the end of the third pause were marked.

**Cause.** The third pause is not to blame. The receivers took the second for one of 2.5 s, and so for a fault that continued the first. The marks last until 10 s after that. A receiver knows only that its pause began
after its last tick, and ticks are 250 ms apart.

**Fix.** A receiver now leaves that tick out, and reports a pause of up to 2.75 s as a stall. That was not enough. The planner counts a silence from the last report before a pause to the first after it, which adds up to a second.
It must record a failure then, so that other receivers can go on confirming time. But if the same process then reports, within 5 s, that it has had no fault, the planner now takes the failure back and records a stall.

**Cost.** None.

**Tests.** `cargo test -p etg-sim --test scripted prolongs_no_fault`.
