# 44. A damaged or lost plan blocked readers for good, or made the store seem to end there

**Status:** partly fixed
**Known issue:** With a reach in time, `etg accept-gap` can give up spans that the streams still have, if several plans in a row are lost and their windows cannot be planned anew, as when retention has kept none before them. That is so if the lost plans reach to within one reach of the newest, or if their parts or some of their segments are lost too, or if the log is too small for the traces that were held then. The command says so, and traces that look back there are marked. And if all plans are lost after the start of a file was freed, the command refuses, and only a new store on new files helps. Restore plans from a backup if you can.

**How it showed.** One flipped bit in an old plan hid all later traces from readers, and no command helped. With the plan of window 8 lost,
commands took window 7 for the newest, and the cluster halted.

**Cause.** A plan could not be given up. And the search for the newest plan probes a few old ones, and believed the first that was absent.

**Fix.** The first search of a process is confirmed by one listing. `etg accept-gap` now ends the stop wherever the plan lay (`store/src/lost_plans.rs`).

| The lost plan | What the command does | What is lost |
|---|---|---|
| Any but the newest, if the next is intact | Restores it from the copy that the next plan carries | Nothing |
| Otherwise: finished, and no longer needed | Writes a stand-in, with which readers get every trace | Nothing |
| Still needed, with a reach in lines | Indexes that stretch of the streams again, for the stand-in to list | Nothing |
| Still needed, with a reach in time, and a trace may be pending since then, or a block is not owned yet, or parts are lost too | Sets the windows aside as below, if the streams still have the errors from there on | As below |
| Otherwise still needed, with a reach in time, if all its blocks are owned | Indexes that stretch again, and deletes the saved tables, which name the old blocks. The assemblers must be stopped, and rebuild them | Nothing |
| Otherwise | Records that stretch as a gap | Its spans. Traces that look back there are marked |
| The newest, or an unfinished one | Sets the windows from there on aside, and the cluster plans them anew | Nothing that the streams still have. What is set aside can be read as a store of its own. Readers that had passed there must start again |
| All that retention has kept | With `--yes`, sets all windows aside and starts over at window 0, as a new store would | The same. Traces that retention had deleted come again if the streams still have them |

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

A further check found that a rewind still dropped an output trace without `--yes`, if its segment was lost in the middle of the log. The command now looks for lost segments and gaps from the oldest pending error on. If that error's plan is lost too, it goes by the nearest intact one before, where it used to blame the streams.
It also killed the command at each of its writes. The next run did not know that stand-ins were still to be dealt with, so the cluster halted, and what was set aside was left in two folders, of which one could not be read.
An object `rewound/unfinished` now records a rewind until all that is done.

**Indexing a stretch again for a table** had been thought impossible, because postings and saved rows name blocks by their plan and their place in it. But both are only caches, and records name windows alone. Three more things had to hold.

- The stand-in that lists the blocks is the oldest that is still needed. If it was the last, the plans before it were let go at once, and traces that their windows had output got no more late records. The gap had that defect too.
- When the blocks entered is lost, so they count as having entered at the end of the run. That can only lengthen a lookback or a hold.
- Their errors make rows again for the traces that have no record of a release, so held traces survive where no rewind is possible.

**What is left.** Later plans own up to the ends of the old blocks, and record those ends only as positions. A new block that spans such an end would count as owned too early, and its trace would be released before a reach has passed.
To index up to a position and not an offset was not built, so blocks that are not owned yet still become a gap if no rewind is possible. So does a run whose parts are lost too, as only the saved tables then keep those traces from coming twice,
and one that may have the errors of held traces while the log is short. If a stream has lost some of a stretch, all of that stretch is given up.

Starting over was tried on a file whose start was freed. The hole passed for a malformed line, and the trace at its edge came out partial and without a mark, so the command now refuses. To go on would take a gap from
which a file can be resumed, and that needs the checksum that only a plan has ([180](180-rewind-beyond-a-gap.md)). That was not built.

**Cost.** One listing when a process starts. Plans are twice as large. A stand-in is a new kind of plan object. Files with a reach in time can now have gaps, which costs one small
request for each part. With a reach in time, lost plans within the lookback can no longer be dealt with beside a running cluster, and the next start reads the lookback and up to a day of records again. Plans that
are lost within a reach of the newest now cause a rewind, where they caused marks. Each check for a rewind reads the whole log.

**Tests.** `cargo test -p etg --test program -- a_lost_plan_does_not_hide readers_get_every_trace_once plans_ a_cluster_goes_on_once into_a_lost_plan still_gets_late_records set_aside planned_anew at_both_ends starts_over middle_of_the_log rewind_is_interrupted takes_no_yes start_was_freed`.
`gaps::no_span_is_lost_with_all_plans_up_to_less_than_a_reach_ago` and `gaps::a_store_goes_on_without_all_its_plans_and_the_start_of_a_file` are known failures.
`a_window_whose_plan_was_lost_is_not_planned_anew` demanded the halt at window 8, and now covers only a plan that the cluster needs.
`the_loss_of_a_finished_stores_last_plan_is_named` demanded that the command fail, and now that the output is the same again after it.
