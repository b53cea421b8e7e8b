# 44. A damaged or lost plan blocked readers for good, or made the store seem to end there

**Status:** partly fixed
**Known issue:** If the plans of several windows in a row are lost, `etg accept-gap` goes on at a price. Within the lookback, traces that look back into them lack those spans and are marked. If retention has kept no window before the lost plans and none after them, only a new store helps. Restore plans from a backup if you can.

**How it showed.** One flipped bit in an old plan hid all later traces from readers, and no command helped. With the plan of window 8 lost,
commands took window 7 for the newest, and the cluster halted.

**Cause.** A plan could not be given up. And the search for the newest plan probes a few old ones, and believed the first that was absent.

**Fix.** The first search of a process is confirmed by one listing. `etg accept-gap` now ends the stop wherever the plan lay (`store/src/lost_plans.rs`).

| The lost plan | What the command does | What is lost |
|---|---|---|
| Any but the newest, if the next is intact | Restores it from the copy that the next plan carries | Nothing |
| Otherwise: finished, and no longer needed | Writes a stand-in, with which readers get every trace | Nothing |
| Still needed, with a reach in lines | Indexes that stretch of the streams again, for the stand-in to list | Nothing |
| Still needed, with a reach in time, and a trace may be pending since then or parts are lost too | As in the last row, if the streams still have the errors from there on | As in the last row |
| Otherwise still needed, with a reach in time | Records that stretch as a gap. New blocks would not be those that the saved tables refer to | Its spans. Traces that look back there are marked |
| The newest, or an unfinished one | Sets the windows from there on aside, and the cluster plans them anew | Nothing that the streams still have. What is set aside can be read as a store of its own. Readers that had passed there must start again |

A gap, and not just a flag on the stand-in, because an assembler that still has the old plan in its cache then makes the same parts as one that has not.
The copy alone would not do. A plan of over 256 KB has none, and where a bucket was put back ([8](08-store-replaced.md)) a whole run of windows is gone.

A run through all kinds of damage, with an operator who does only what the status says, and an independent check found five defects in the first fix ([133](133-states-without-a-way-on.md) has the run).

- Three lost plans near the newest cost up to 4 traces that were not output yet, although the log had their spans. Such windows are now planned anew.
- Windows whose spans the log no longer had were set aside without `--yes`, because a check at the start of a stream always passed. The command now reads from where the oldest pending error lies, and compares that with the log's floor, as trimming that was interrupted can leave the first segment and not the next.
- What was set aside could not be read, which lost 17 of 60 output traces. Now `rewound/N` has a manifest and stand-ins (`store/src/rewind.rs`).
- An assembler that was paused, or that used TLS, was taken for a stopped one. Now it is enough that it takes a connection.
- After a rewind, the search for the newest plan stopped at another lost one. The command then misjudged what the cluster needs.

A later check lost plans twice over. The second time, windows were planned anew that needed the stand-ins of the first, which listed only blanks. The cluster halted, and each
window had to be given up. After a rewind, such stand-ins now count as lost again (`gaps::stand_ins_that_a_rewind`), unless the streams themselves have a gap. See also [180](180-rewind-beyond-a-gap.md).

**What is left.** Indexing a stretch again for a table was studied and not built. The records in later parts and the saved rows name blocks by their plan and their place in it, and later plans own up to the ends of
the old blocks. Both are lost with the plans, so new blocks would make copies count as late spans, and spans count as owned too early. And if retention has kept only windows without a plan, the store says nothing of where the streams stood.

**Cost.** One listing when a process starts. Plans are twice as large. A stand-in is a new kind of plan object. Files with a reach in time can now have gaps, which costs one small
request for each part.

**Tests.** `cargo test -p etg --test program -- a_lost_plan_does_not_hide readers_get_every_trace_once plans_ a_cluster_goes_on_once lost_plan_is_marked set_aside planned_anew at_both_ends`.
`gaps::a_store_goes_on_without_the_plans_of_all_windows_that_retention_has_kept` is a known failure.
`a_window_whose_plan_was_lost_is_not_planned_anew` demanded the halt at window 8, and now covers only a plan that the cluster needs.
`the_loss_of_a_finished_stores_last_plan_is_named` demanded that the command fail, and now that the output is the same again after it.
