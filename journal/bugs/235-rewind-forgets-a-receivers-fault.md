# 235. Windows that are planned anew forget the fault of a receiver whose report is deleted

**Status:** open
**Known issue:** If `etg accept-gap` sets windows aside after a loss of plans, traces that were marked `receiver_outage` can be output again without that mark, although a sender has dropped spans of theirs. That is so if the receiver which failed was started after the last plan that is kept, as when all plans are lost, and its report has been deleted, which takes 90 s to 10 minutes. `etg cat --store STORE/rewound/N` still shows the first marks.

**How it showed.** An independent check found that most whole traces were marked `receiver_outage` after a rewind. That is no bug. The new planner goes on from an old plan, and finds the receivers that it names gone
and others in their place. When each had failed, and for how long, was in the lost plans, so any trace of that time may have lost spans. Tracing it showed the opposite case: after an outage of 8 s, 13 of 42 traces were marked.
With all plans lost and the old reports deleted, none was.

**Cause.** A receiver's fault is known from its reports, and after their deletion only from the plans. A planner that has neither takes that time for healthy.

**Fix.** None was built. The command could record each rewind of a log of requests, and the next planner could then take all of the backlog for a time of loss. That would mark every such trace, even if no receiver has ever failed.

**Cost.** None.

**Tests.** `cargo test -p etg --test program keeps_its_mark_if` is a known failure.
