# KA4. Two suspected losses that had each shown once

**Status:** no loss found. The long wait after a cut stays open, and so does the rest of [ST1](st1-stale-copies-fill-the-disk.md).

**Found by** a run of all checks, in which each case failed once and then held.

**Traces that were not out after a cut** ([NI6](nc3-idle-receiver-hides-a-cut.md)). On a machine with a load of 60 to 95, one of two runs ended with 87 of 167 traces missing, much as the first time.
The script gives up about 225 s after the link is back. Four more runs that waited for up to ten minutes got all 167 traces whole, and ended 209 to 243 s after that moment. Two of them would have failed under the old limit. So the traces were late, and not lost.
Why the output needs over three minutes after the cut was not traced.

**Traces that retention deleted for room** (ST1). Two runs under the same load deleted none. In the first, the log, the windows and the saved tables peaked at 181, 387 and 132 MB of a disk of 1,200 MB, and receivers want as much free as the log takes.
So a log that grows by 150 MB in a stall would make retention delete early, as it is meant to, with a warning. That is a guess at the first failure, whose logs are gone.

**Not tried.** Reserving room for saved rows. `saved_rows::saved_rows_stay_within_the_size_that_the_store_retains` is still a known failure.
