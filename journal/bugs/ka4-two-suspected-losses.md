# KA4. Two suspected losses that had each shown once

**Status:** no loss found. The long wait after a cut stays open, and so does the rest of [ST1](st1-stale-copies-fill-the-disk.md).

**Found by** a run of all checks, in which each case failed once and then held.

**Traces that were not out after a cut** ([NI6](nc3-idle-receiver-hides-a-cut.md)). On a machine with a load of 60 to 95, one of two runs ended with 87 of 167 traces missing, much as the first time.
The script gives up about 225 s after the link is back. Four more runs that waited for up to ten minutes got all 167 traces whole, and ended 209 to 243 s after that moment. Two of them would have failed under the old limit. So the traces were late, and not lost.
Why the output needs over three minutes after the cut was not traced.

**Traces that retention deleted for room** (ST1). Two runs under the same load deleted none. In the first, the log, the windows and the saved tables peaked at 181, 387 and 132 MB of a disk of 1,200 MB, and receivers want as much free as the log takes.
A first guess was that the log had grown in a stall. It cannot, as the whole run lies within the lookback: two pauses of the assembler for 30 s left it at 181 MB.
What varies is `windows/`, which has the snapshots of the growing jobs. It had 298 to 412 MB in four runs, and the fullest left 459 MB free, of which about 350 are set aside for the log.
On a disk of 1,100 MB the same script had 120 error traces deleted, with the warning that they go before `--retain-size`. So the disk is nearly too small for this traffic, and a run with a few more snapshots crosses the line. That fits the first failure, whose logs are gone.
Snapshots lie in immutable parts, so retention cannot delete them before the traces of their windows.

**Not tried.** Reserving room for saved rows. `saved_rows::saved_rows_stay_within_the_size_that_the_store_retains` is still a known failure.
