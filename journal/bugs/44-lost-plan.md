# 44. A damaged or lost plan blocked readers for good, or made the store seem to end there

**Status:** partly fixed
**Known issue:** If a plan that is still within the lookback is damaged or lost, the cluster halts at its next start or change of leader. Restore that plan from a backup, or start a new store. `etg accept-gap` lets readers pass the lost plan of any finished window but the newest. If one of the newest plans is lost, `etg cat` still prints all traces before it, and other commands fail.

**How it showed.** One flipped bit in an old plan hid all later traces from readers, and no command helped. With the plan of window 8 lost,
commands took window 7 for the newest, and the cluster halted.

**Cause.** A plan could not be given up. And the search for the newest plan probes a few old ones, and believed the first that was absent.

**Fix.** The first search of a process is confirmed by one listing. `etg accept-gap` replaces the lost plan of a finished window by a
stand-in (`store/src/lost_plans.rs`), with which readers get every trace.

A stand-in cannot list the blocks that the plan had, and a new leader needs those for as long as they are within the lookback. Indexing that stretch
again would not give the same blocks, to which the saved tables and the windows' ranges refer. What is left to try is to record it as a gap, or to store each
plan twice.

**Cost.** One listing when a process starts. A stand-in is a new kind of plan object.

**Tests.** `cargo test -p etg --test program -- a_lost_plan_does_not_hide readers_get_every_trace_once damaged_plans_of_a_table`.
`a_cluster_goes_on_once_a_plan_within_its_lookback_is_given_up` shows what is left. `a_window_whose_plan_was_lost_is_not_planned_anew`
demanded the halt at window 8, and now covers only a plan that the cluster needs.
