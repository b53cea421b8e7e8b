# 44. A damaged or lost plan blocked readers for good, or made the store seem to end there

**Status:** fixed

**How it showed.** One flipped bit in an old plan hid all later traces from readers, and no command helped. With the plan of window 8 lost,
commands took window 7 for the newest, and the cluster halted.

**Cause.** A plan could not be given up. And the search for the newest plan probes a few old ones, and believed the first that was absent.

**Fix.** The first search of a process is confirmed by one listing. `etg accept-gap` now ends the stop wherever the plan lay (`store/src/lost_plans.rs`).

| The lost plan | What the command does | What is lost |
|---|---|---|
| Any but the newest, if the next is intact | Restores it from the copy that the next plan carries | Nothing |
| Otherwise: finished, and no longer needed | Writes a stand-in, with which readers get every trace | Nothing |
| Still needed, with a reach in lines | Indexes that stretch of the streams again, for the stand-in to list | Nothing |
| Still needed, with a reach in time | Records that stretch as a gap. New blocks would not be those that the saved tables refer to | Its spans, and traces that were not output yet and had their first error there. Traces that look back there are marked |
| The newest, or an unfinished one | Sets the windows from there on aside, and the cluster plans them anew | Nothing that the streams still have. Readers that had passed there must start again |

A gap, and not just a flag on the stand-in, because an assembler that still has the old plan in its cache then makes the same parts as one that has not.
The copy alone would not do. A plan of over 256 KB has none, and where a bucket was put back ([8](08-store-replaced.md)) a whole run of windows is gone.

One case has no way on but a new store: retention has kept only the newest window, and its plan is lost. The store then says nothing of where the streams stood.

**Cost.** One listing when a process starts. Plans are twice as large. A stand-in is a new kind of plan object. Files with a reach in time can now have gaps, which costs one small
request for each part.

**Tests.** `cargo test -p etg --test program -- a_lost_plan_does_not_hide readers_get_every_trace_once plans_ a_cluster_goes_on_once lost_plan_is_marked`.
`a_window_whose_plan_was_lost_is_not_planned_anew` demanded the halt at window 8, and now covers only a plan that the cluster needs.
`the_loss_of_a_finished_stores_last_plan_is_named` demanded that the command fail, and now that the output is the same again after it.
