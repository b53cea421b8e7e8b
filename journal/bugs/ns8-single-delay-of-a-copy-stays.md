# NS8. One delay in copying a quiet file slowed all traces for good

**Status:** fixed

**Found by** an independent check of the fix of [NF3](nf3-lag-of-copies-forgotten.md), which had caused it. No release had it.

**How it showed.** A quiet file's only line took 20 s to be copied. A minute later, a busy file's trace waited 24 s with a reach of 3 s.

**Cause.** A stream's lag fell only when that stream grew.

**Fix.** Once a stream's copies are level, bytes that reach all copies of any stream lower its old lag to what its last two separate deliveries have both shown. So a steady lag stays, and a single delay goes.

At first, plans passed on the lag but not those deliveries, so a new leader took any lag for a steady one (`restart=1`). Now they pass on both.

**Options that were not taken.** Undoing the fix of NF3, or letting every lag expire, would trade a wait for partial traces without a mark.

**A lag that has shown in only one burst** was lost with that, and if the fresh copy failed before or during the next burst, traces could be cut short. Until that burst, such a lag and a hitch look the same.
But the lag matters only once a copy is lost. So the last delivery counts in full again while any copy is out of reach, and what the remaining copies then get at once counts as no delivery.

**Cost.** After one hitch in a quiet file, traces wait that much longer whenever a copy is out of reach, until the file has grown with all copies in reach.

**What remains.** Two separate delays in a row stay until the file grows. A delivery that is under way at a takeover may count as shorter than it was.

**Tests.** `copy_lag` in `etg-planner`, and the check NS8.
