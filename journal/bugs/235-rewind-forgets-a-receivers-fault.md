# 235. Windows that are planned anew forget the fault of a receiver whose report is deleted

**Status:** fixed

**How it showed.** An independent check found that most whole traces were marked `receiver_outage` after a rewind. That is no bug. The new planner goes on from an old plan, and finds the receivers that it names gone
and others in their place. When each had failed, and for how long, was in the lost plans, so any trace of that time may have lost spans. Tracing it showed the opposite case: after an outage of 8 s, 13 of 42 traces were marked.
With all plans lost and the old reports deleted, none was.

**Cause.** A receiver's fault is known from its reports, and after their deletion only from the plans. A planner that has neither takes that time for healthy.

**Fix.** Before it sets the windows of a log of requests aside, the command records the first of them in the log of gaps, which every new leader reads anyway. The planner of that window makes no plan before its first cut.
It then takes the whole backlog for a time of loss, unless no report can have been deleted. That is so if the last plan that is kept knows a receiver, and the newest report was made less than 80 s after it:
a report is deleted only after 90 s of silence, and only while another receiver is reporting. This relies on the receivers' wall clocks to agree within 10 s.

**Cost.** After most rewinds of a log of requests, all traces of the backlog are marked `receiver_outage`, even if no receiver has ever failed. Nothing waits longer for that. An entry of `gaps/` has a new optional field, `rewinds_to`.
A store that was never rewound has no such entry, and makes no further request.

**Tests.** `cargo test -p etg --test program keeps_its_mark_if`, and `cargo test -p etg-core a_rewind_marks_the_backlog` for a rewind that keeps a plan. The planted bug is `235-rewind-forgets-faults`.
