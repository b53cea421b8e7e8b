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
| Still needed, with a reach in time, and a trace may be pending since then, or a block is not owned yet, or parts are lost too | Sets the windows aside as below, if the streams still have the errors from there on | As below |
| Otherwise still needed, with a reach in time | Indexes that stretch again, and deletes the saved tables, which name the old blocks. The assemblers must be stopped, and rebuild them | Only the segments or records that are lost too. They become a gap |
| The newest, or an unfinished one | Sets the windows from there on aside, and the cluster plans them anew | Nothing that the streams still have. What is set aside can be read as a store of its own. Readers that had passed there must start again |
| All that retention has kept | With `--yes`, sets all windows aside and starts over at window 0, as a new store would | The same. Traces that retention had deleted come again if the streams still have them. The freed start of a file becomes a gap |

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

- The last stand-in lists the blocks, but the planner counts them as listed by the first. Otherwise the plans before the last were let go at once, and traces that their windows had output got no more late records.
- When the blocks entered is lost, so they count as having entered at the end of the run. That can only lengthen a lookback or a hold.
- Their errors make rows again for the traces that have no record of a release, so held traces survive where no rewind is possible.

**Four cases still gave up spans that the streams had**, where no rewind was possible (`accept_gap/stretches.rs`).

| The case | Why it was given up | What is done now |
|---|---|---|
| Some blocks are not owned yet | Later plans own up to the ends of the old blocks. A new block across such an end counted as owned too early | A block counts as owned once all of it is. What it has of released traces is recognised as copies. For that, a line's hash now depends on its position and not on its block, and the record of a release has the hashes of lines too |
| Some segments or records are lost too | The positions of the rest were unknown | The rest is indexed, and placed as late as it can have been. Only the holes become a gap |
| Parts are lost too | Only the saved tables, which must be deleted, kept their traces from coming twice. Beside retention that loss went unnoticed, and they did come twice | Placeholders take those records first. A provisional gap covers the stretch meanwhile. An independent check found that it stayed for good if the command was killed, so any later run now finishes that work and withdraws it |
| A short log has dropped the errors of held traces | Only the lost plans listed them | A blank lists them again, for each row in the parts that has an error span. Such a trace is whole, but marked `lookback_shortened` |

Indexing up to a position would not have been enough for the first: which plan had listed a block is lost too, and that decided whether a line was late.
A new block also ends wherever an unfinished window lets the log be trimmed.
If the saved tables lack the records of a lost part too, the traces that were held then are lost, as with any such part: nothing says whether it had output them.

An independent check then damaged parts together with their plans, but not their headers. The counts showed no loss, so there was no rewind, and those parts were given up although the log had their spans. The command now reads
the parts of a run in full before it decides (`traces_that_are_damaged_in_the_parts_of_lost_plans_…`).

**A segment or Kafka record that a later block shares** with the lost plans used to count as a hole, because an interval can end only between two of those. The first test of that case lost spans that the log had.
The command now reads through a source that stops at the very byte where the later block begins (`source/src/truncated.rs`).

**A file whose start was freed**, with all plans lost, had no way on. Read from its start, the hole passed for a malformed line, and the trace at its edge came out partial and without a mark. With `--yes` the command now finds the first
whole line or record after the hole (`accept_gap/freed.rs`), and records a gap that carries the file's checksum there. With a reach in lines it still refuses, as [no design can count the freed lines](../reasons-for-the-limits.md#what-no-design-can-fix).

An independent check then freed the files as far as `etg positions` allowed, and lost only the newest plans. The plans before them still needed those bytes, so after the rewind the cluster could not start, and the command found nothing wrong.
It now compares every cursor that is still needed with the file, and gives up the start as far as the first that is intact, as it does for records that Kafka has deleted. That also covers a restored copy of the store.
With a reach in lines it refuses before it sets anything aside.

**Cost.** One listing when a process starts. Plans are twice as large. A stand-in is a new kind of plan object. Files with a reach in time can now have gaps, which costs one small
request for each part. With a reach in time, lost plans within the lookback can no longer be dealt with beside a running cluster, and the next start reads the lookback and up to a day of records again. Plans that
are lost within a reach of the newest now cause a rewind, where they caused marks. Each check for a rewind reads the whole log, and so does listing a stretch again.
The records of text lines take 8 bytes for each line that is output, as those of OTLP do. The store's version is 9, and the protocol 12.

**Tests.** `cargo test -p etg --test program -- a_lost_plan_does_not_hide readers_get_every_trace_once plans_ a_cluster_goes_on_once into_a_lost_plan still_gets_late_records set_aside planned_anew at_both_ends starts_over middle_of_the_log rewind_is_interrupted takes_no_yes start_was_freed`.
For the last five cases, `cargo test -p etg --test program -- listed_again:: less_than_a_reach_ago start_of_a_file first_whole_record then_refuses`. None uses Kafka. An independent check ran the shared record on Kafka seven times, and all held.
`a_window_whose_plan_was_lost_is_not_planned_anew` demanded the halt at window 8, and now covers only a plan that the cluster needs.
`the_loss_of_a_finished_stores_last_plan_is_named` demanded that the command fail, and now that the output is the same again after it.
