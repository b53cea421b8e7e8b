# 6. Another program borrows the disk for 3 s, and the lookback is gone

**Status:** fixed

**How it showed.** 216 of 300 traces lost an acknowledged span.
**Cause.** The planner kept the log within a share of the free space as last measured, and a segment cannot be undeleted.
**Fix.** The free space lowers only the limit, at which requests are refused. The budget is set when the store is made. An independent check then found that calm traffic stopped the log again and again on a disk that had less room for good. So the budget follows a limit that has been lower for a minute, and at once when an operator accepts a gap. Time in which a pinned log refuses requests does not count.
**Cost.** Requests are refused for as long as the disk is short, where the lookback used to give way. If space is taken for good so suddenly that the log fills within a minute, it stops once, as in bug 1.
**Tests.** `cargo test -p etg --test program the_lookback_is_not_shortened_for_another_program`, and `cargo test -p etg-core a_disk_that_has_less_room`.
