# 62. Whole traces get marks by clocks, or after a change of settings

**Status:** partly fixed
**Known issue:** The failing traces of a host whose clock is more than the lookback (5 minutes) behind are marked `delivered_late`, although they are whole. Set that clock. A few whole traces also get `reach_shortened` or `began_before_lookback` around `etg reconfigure`, or after a long stop of the intake.

**How it showed.** A whole trace was marked `began_before_lookback` after the lookback had grown twice. A root that ran for longer than the lookback was marked `delivered_late` although it was delivered at once. The errors of a host whose clock is more than a lookback behind are all marked `delivered_late`.

**Cause.** The first went by the least lookback that the store had ever had, and the second by the span's start. The third compares two hosts' clocks.

**Fix.** A trace is judged by the lookback that it has really had, and a long span by its end. The third is not fixed. An error that was held up for longer than the lookback, and whose other spans are forgotten, gives `etg` exactly the same input as a prompt error from a slow clock. So the mark can only go if that trace is called complete too. Keeping postings for longer would decide it only for clocks that are behind by less than that time.

**Cost.** None.

**Tests.** The frozen `lookback_grows_twice`, and `cargo test -p etg-sim --test scripted is_not_called_late`. The frozen `slow_clock_marks_a_prompt_error` and `clocks_mark_a_whole_trace` are known failures.

**The page.** A clock that was ahead on a third of the failing traces hid all others from the page's first view, because the outliers widened their own tolerance. That is fixed:
if the newest traces lie in our future while others are from just now, the period covers both, or ends at the present if they are over two hours apart.
`cargo test -p etg --test program a_clock_that_is_ahead_hides` tests it.
