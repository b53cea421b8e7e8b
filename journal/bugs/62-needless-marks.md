# 62. Whole traces get marks by clocks, or after a change of settings

**Status:** fixed where the input can tell. The rest is a [limit](../limits.md#what-no-design-can-fix)

**How it showed.** A whole trace was marked `began_before_lookback` after the lookback had grown twice. A root that ran for longer than the lookback was marked `delivered_late` although it was delivered at once. The errors of a host whose clock is more than a lookback behind are all marked `delivered_late`.

**Cause.** The first went by the least lookback that the store had ever had, and the second by the span's start. The third compares two hosts' clocks.

**Fix.** A trace is judged by the lookback that it has really had, and a long span by its end. The third is not fixed. An error that was held up for longer than the lookback, and whose other spans are forgotten, gives `etg` exactly the same input as a prompt error from a slow clock. So the mark can only go if that trace is called complete too. Keeping postings for longer would decide it only for clocks that are behind by less than that time.

Two more causes were found later. For one lookback after that was lengthened, an error was measured against the new lookback, though the trace had only had the old one, and so was called late.
It now goes by the trace's own. And a span is known only to have entered after the cut before it, so a trace that began just after `etg reconfigure` had shortened the reach was marked `reach_shortened`. The command now
returns only once a plan has a later cut.

A span that entered in the store's first reach was marked `began_before_lookback` once the lookback had been shortened, although its trace still had all that the store had ever got. No time is now
allowed for delivery where nothing has left the lookback.

A receiver's wall clock says when its fault ended, so that an error which the network has held up is still marked. If that clock is ahead, later traces seem to have begun before then. To prefer the
collectors' clocks would drop true marks where those are behind. Take a receiver that is two minutes ahead, and a prompt trace from two minutes after its fault. Then take a run in which only the collectors' clock is wrong, by two minutes
behind, and a trace from within the fault whose error was held up for two minutes. But for the date, every clock and every byte is the same, and only the second trace may have lost spans. Other traffic changes nothing, as its path may have a steady delay of two minutes too. One of the two gets the wrong answer, and a needless mark is the lesser harm.

A span's length is real time, and was taken from a logical time that had stood still in a stop of the intake. The plans now say for how long it has (`Stops` in `core/src/time.rs`), and that is taken off the length of a span which has surely lasted through the stop.
That cannot be done for a span which enters while senders are catching up. Take a span of 70 s that has lasted through a stop of 60 s, and one that has ended just before the stop and has waited in its sender's queue, on a host whose clock is 65 s ahead.
Both enter at the same time with the same bytes, but the first children of the second have left a lookback of 30 s. Such a trace is possibly incomplete in any case, so the second mark changes no verdict.

`delivered_late` needs an old start and a late error, which need not be of one span. In the seed 9081000096, a healthy span's clock is an hour behind, and the error enters 21 s after its end, with a lookback of 40 s.
No span begins before its root. So healthy spans that seem to have ended over a lookback before the root began no longer count as an old start. They could be truly old only if the root's clock were ahead by over a lookback,
and the root were held up for as long, and an error that is old itself is marked even then. If the slow clock is the root's, or the root is missing, the input is that of a trace which did begin an hour ago, and whose span from just before the lookback was lost by the error's delay. So the mark stays, as on another trace of that seed.

`near_gap` was decided for a whole window, which looks back as far as its oldest held trace does. An independent check saw it on errors that came 50 to 67 s after `etg accept-gap`, with a lookback of 14 s and a hold of 12 s
(`lab/checks/streams/run ETG kafka-gap seed=313771`). With a reach in time, each trace is now judged by its own lookback (`cluster/src/assembler/table/nearness.rs`).

In the fresh seed 18091000013 a prompt error got `delivered_late`. It entered while its broker did not answer, after the lookback had grown, and its trace was whole only because its forgotten root came again. The copy played no part.
An error counts as late if it was due within a lookback of the forgotten spans. A lookback that is still filling was measured up to the latest time at which the error can have entered, which was the end of the outage. It is now measured up to the earliest.

**Cost.** `etg reconfigure` takes about a second longer to shorten the reach, and up to 15 s in an outage. While a gap is near, each table reads the plans of the lookback once more. For a lookback after a stop of the intake, each plan has about 20 bytes more.

**Tests.** The frozen `lookback_grows_twice`, and `cargo test -p etg-sim --test scripted is_not_called_late`. The frozen `clocks_mark_a_whole_trace`, and `cargo test -p etg --test program once_the_reach_is_shortened`. `cargo test -p etg-core --lib no_span_began_before`. `cargo test -p etg-sim --test scripted -- long_before_its_root held_near_a_gap lasted_through_a_stop`. The frozen `copy_of_a_forgotten_span_marks_a_prompt_error`. The frozen `slow_clock_keeps_a_sampled_output_from_vouching` and `slow_clock_and_a_delayed_error_mark_a_whole_trace`, and the scripts `marks::a_receivers_clock_that_is_ahead_…` and `marks::a_stop_of_the_intake_…`, are known failures.

**The page.** A clock that was ahead on a third of the failing traces hid all others from the page's first view, because the outliers widened their own tolerance. That is fixed:
if the newest traces lie in our future while others are from just now, the period covers both, or ends at the present if they are over two hours apart.
`cargo test -p etg --test program a_clock_that_is_ahead_hides` tests it.

**An error that is less than a lookback late** was marked whenever its trace had an old start, although the expired postings show exactly whether the trace has lost a span. Such a trace is now left to them, like one whose error is prompt, if they go back to its start (`is_left_to_postings` in `assembler/src/table/survey.rs`).
That had once been rejected as a whole, because a trace that began an hour ago has no postings of its first spans. Only that case keeps the mark, and `slow_clock_and_a_delayed_error_mark_a_whole_trace` has the very input for which `a_span_that_seems_to_have_ended_long_before_its_root_began_…` demands it.
An error that seems over a lookback old keeps it too. Its sender may be working off a queue that has more of the trace, which no posting shows.

| Seed | The trace | Now |
|---|---|---|
| The frozen `slow_clock_marks_a_prompt_error` | A clock is 8 s behind, and the trace is almost a lookback old | It has no mark |
| 2389073500136 | The root's clock is two days behind, and an error is 22 s late | It has no mark. Frozen as `root_two_days_behind_beside_a_delayed_error` |
| 2188073300083 | It began 73 s before its error, which is 8 s late. A policy had kept its first spans | It has no mark. Frozen as `delayed_error_of_a_long_sampled_trace` |
| 2049073500042 | A clock is an hour behind, and the lookback is shortened. The trace takes all its spans from its sampled output | It still has a needless `lookback_shortened`. By the code, only an output without `delivered_late` lifts that, and the clock gives it that mark. Frozen as the known failure `slow_clock_keeps_a_sampled_output_from_vouching` |
