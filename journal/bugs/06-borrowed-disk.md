# 6. Another program borrows the disk for 3 s, and the lookback is gone

**Status:** fixed

**How it showed.** 216 of 300 traces lost an acknowledged span.
**Cause.** The planner kept the log within a share of the free space as last measured, and a segment cannot be undeleted.
**Fix.** The free space lowers only the limit, at which requests are refused. The budget is set when the store is made.
**Cost.** Requests are refused for as long as the disk is short, where the lookback used to give way. If the space is taken for good, the log stops as in bug 1.
**Tests.** `cargo test -p etg --test program the_lookback_is_not_shortened_for_another_program`.
