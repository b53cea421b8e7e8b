# 1242. An exporter that was paused reports a loss that never happened

**Status:** fixed

**How it showed.** In an independent check, `--shares` went from 4 to 16 while the backend answered 400. Every span arrived in the end, but the status went on saying that retention had deleted 789 refused spans.

**Cause.** The first guess was that a new share inherits its parent's backlog, which it does not. The logs showed the reports just as an exporter woke from a pause of 16 s. Another had sent its shares meanwhile, and retention had followed.

**Fix.** An exporter counts a loss only if the stored checkpoints of its share still need that window. One that was silent for long enough to be replaced does not put the checkpoint back.

**Test.** `export::shares::an_exporter_that_wakes_reports_no_loss_of_what_another_has_sent_meanwhile`, and `lab/checks/receivers/run ETG --seed 353056023 shares-backend-away`.

**Windows without output.** A share has no count of its own, so it also reported a loss when retention had passed only empty windows. It now asks the plans whether those were quiet.
The test is `export::retention::a_share_reports_no_loss_of_windows_that_had_no_trace`. A share still reports a loss, without a number, if the deleted traces all belonged to others, or if one plan recorded both the last deleted window and a later one with output.
