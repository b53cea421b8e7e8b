# KB12. Beside lost tables and two fast clocks, a partial trace has no mark

**Status:** fixed in version 16, but for a root that is sent again after the senders' patience ([620](620-copy-hides-the-lookback.md))

**Found by** the simulator, as the rest of [1105](1105-part-differs-after-a-stall.md). A review of the limits put it back on the list.

**How it showed.** A trace had lost spans to the lookback, and its root was sent again by a host whose clock was ahead, but less than another host's. With the saved tables and the old records gone, it was output without a mark.

**Cause.** Such a trace has the same bytes and times of entry as a whole one. The rule chose to leave both unmarked, and guessed each clock's lead to catch a few more.

**Fix.** Both are marked: every trace of several spans that began before the end of a forgotten span from a fast clock, unless it is older than the lost postings even by a right clock. A single span is the error itself, and a copy of that would have made no new trace.
Marking those too was tried first, and failed `marks::a_second_clock_that_is_ahead_hides_no_loss_…`.

**Cost.** After the saved tables and the streams' old records are both lost, and while some host's clock is ahead by over a lookback, all such traces are marked `began_before_lookback` until the lost postings would have expired.
The checker `other_marks_are_truthful` had forbidden that mark, which contradicted the script below. It now accepts it in just that case.

**Not tried.** A second copy of the postings would decide both cases, and double what the tables write.

**Test.** The script `marks::nor_does_a_second_clock_that_only_the_resent_root_has`, which was a known failure.
