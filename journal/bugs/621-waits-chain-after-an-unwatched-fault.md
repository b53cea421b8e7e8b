# 621. Waits chain after receiver faults that no planner saw

**Status:** fixed

**How it showed.** Three times, 75 s apart, all assemblers or all collectors were away for 35 s, and receivers failed for 18 s within that time. With nothing declared, the three waits
became one, and traces waited up to 243 s, in two runs with different seeds. With the first seed, c4ec0c4 held the check, with at most 83 s. Every trace was whole.

**Cause.** By reading: a receiver that woke counted the uploads that had been cancelled in its pause as refusals. The planner took those to have gone on for all the 35 s that it had not seen, and to have ended just now.
So it announced a wait of 43 s, and the next fault fell within that.

**Fix.** Such uploads are part of the pause ([650](650-refusals-just-after-a-failure.md)). The time for which refusals or a stall had been over before a planner saw them is taken off the wait, as it already was for a time without any receiver.
The scenario then held, with at most 98 s, which follows the 18 s without any receiver.

**Tests.** `senders_that_were_turned_away_catch_up_while_no_planner_runs`, and `lab/checks/receivers/run ETG unwatched-receiver`. The script `the_waits_for_faults_that_no_planner_saw_do_not_add_up` has the same faults, but its senders cancel no upload.
