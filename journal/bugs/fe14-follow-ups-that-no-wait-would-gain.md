# FE14. Traces await follow-ups that no wait would have gained

**Status:** partly fixed

This was a regression against 436a3c48, which learned no follow-ups.

**How it showed.** An independent check found whole traces that waited for the hold, some of them without any fault. The planner was made to print each change of a verdict with its counts, which showed four causes.

| Cause | Where it showed | Now |
|---|---|---|
| A late child was the trace's first error. No trace waits before that, as the lookback covers it | `real_collector.py case=calm`, `rolling` and `lost` | A follow-up's delay counts from the first error, if that came after its parent |
| A parent had a prompt child and a late one. The wait ends with the first, so it would not have gained the second | `time-split` | The first follow-up's delay counts, and not the longest |
| Under a quarter of the traces got a late child, and a quarter did by chance | [FE8](fe8-follow-up-learned-by-chance.md) | The share must be 1.5 standard deviations above a quarter. Eight in a row still do |
| A new leader counted late records whose traces an earlier one had counted: 9 in 21, where the traffic has under a fifth | `chaos-workers-folder` | It starts from 32 traces without one |

**A wrong guess** was that outages made spans look late, as in [FU2](fu2-a-fault-teaches-lateness.md). Every late span in those counts was a late record. Outages only brought a new leader, and the late records in a bunch.

**Results**, in one run each. `case=calm` had 1 of 610 traces late and `rolling` 7, and both now hold. `time-split` had 295 of 4,498 marked, and now 14. The changes were not measured one by one.

**What remains is the rule itself.** In `edges-*` a third of the failing spans of one name get a child that nothing announces, and in `old-copies` over half. Their other traces look the same, and wait for the hold.
436a3c48 output all of them within 10 s, and those with such a child partial. In `time-split`, nineteen roots in twenty have a follow-up and a few get theirs late, so the twentieth is awaited and marked.

| Option | Why not |
|---|---|
| Wait only if half of the traces gain | Up to half would be partial without a mark. Whole traces come before prompt ones |
| Mark those traces, and do not wait | Two marks in three would be untrue, and the third trace still partial |
| Wait only as long as the late ones have taken | They took 18 to 55 s here, so the 10 s are missed all the same. It also needs a time in each verdict |

**Tests.** `a_follow_up_is_late_only_by_the_time_for_which_its_trace_would_have_waited` in `etg-hold`. In `etg-planner`, `a_follow_up_is_not_awaited_for_a_quarter_of_late_records_that_may_be_chance` and the one after it.
