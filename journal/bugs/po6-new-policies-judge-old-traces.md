# PO6. New policies apply to traces that were acknowledged before

**Status:** fixed from version 14 on, with a reach in time

**Found by** an independent check of the policies.

**How it showed.** Raising `--keep-slower-than` from 2 s to 10 s lost 280 of 500 earlier traces of 3 s, and behind a paused assembler all 1,500. Raising `--keep-percent` from 1 to 50 labelled six seconds of a 1% draw as 50%.

**Cause.** Triggers went by the plan that listed a block, and the verdict by the plan that released the trace. Both can be long after the trace has entered.

**Fix.** Plans carry the replaced policies, and the times between which the change was requested, until all traces from then are judged. Each block is searched, and each trace judged, by every set under which it may have entered. `th` is the chance that any of them keeps it.
Each set has its own rate limits, so a change of some other setting no longer resets those.

Putting the change off until the backlog is judged would be simpler. But one cut covers a whole pause, so traces from after the command would have got the old policies, and been lost instead.

**Cost.** A backlog that spans a change is searched twice, and keeps what either set asks for. So replacing too greedy a policy does not shrink the backlog that it has caused.

**Test.** The script `sampled::a_trace_is_judged_by_the_policies_under_which_it_has_entered`.

**What remains.** With a reach in lines, nothing says when a line was written, so a window still goes by its own settings, and `etg reconfigure` says so. To refuse the change there would leave such a store no way to change its policies at all. [Traces across a change](na5-around-a-change-of-policies.md) needed a further fix.
