# 1242. An exporter that was paused reports a loss that never happened

**Status:** fixed

**How it showed.** In an independent check, `--shares` went from 4 to 16 while the backend answered 400. Every span arrived in the end, but the status went on saying that retention had deleted 789 refused spans.

**Cause.** The first guess was that a new share inherits its parent's backlog, which it does not. The logs showed the reports just as an exporter woke from a pause of 16 s. Another had sent its shares meanwhile, and retention had followed.

**Fix.** An exporter counts a loss only if the stored checkpoints of its share still need that window. One that was silent for long enough to be replaced does not put the checkpoint back.

**Test.** `export::shares::an_exporter_that_wakes_reports_no_loss_of_what_another_has_sent_meanwhile`, and `lab/checks/receivers/run ETG --seed 353056023 shares-backend-away`.

**Windows without output.** A share has no count of its own, so it also reported a loss when retention had passed only empty windows. It now asks the plans whether those were quiet.
The test is `export::retention::a_share_reports_no_loss_of_windows_that_had_no_trace`. A share still reports a loss, without a number, if the deleted traces all belonged to others, or if one plan recorded both the last deleted window and a later one with output.

**Why a share cannot do better.** Share A has sent a window with one trace, share B has not read it, and retention, which an operator has released, deletes it. If the trace was A's, B has lost nothing. If it was B's, B has lost one.
What the store keeps is the same in both cases: the plans count the whole output, and the trace's ID is gone. So B reports a loss in both, as silence could hide a real one. Two ways to keep more were weighed on paper, and neither was built:

| Option | What it lacks |
|---|---|
| Plans count the output for each of 64 shares | The shares of an export to Kafka divide its topic's partitions, of which assemblers know nothing |
| Each share counts what it has read, and the export takes their sum from the plans' total | It is exact only while no share is ahead of the low watermark. One that is would need its count at every retained window |
| The leader counts each share's traces before it deletes a window | It would read every part that it deletes, just when the disk is full, and for Kafka still lack the partitions |

The test that is expected to fail is `export::retention::a_share_counts_exactly_what_retention_has_deleted_of_it`.
