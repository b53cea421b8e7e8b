# NI1. A Collector's queue outlives the pin of a full log

**Status:** fixed. [KA1](ka1-stopped-log-drops-spans.md) has replaced the fix below

**Found by** an independent check of the fix of [D7](d7-full-log-outlasts-the-patience.md).

**How it showed.** A log stayed full for longer than `--sender-patience` and a lookback. A Collector then delivered 100 errors that it had queued all that time, and their traces had lost their acknowledged roots. All were marked.

**Cause.** The pin expired with the patience. A Collector counts its own from a request's first try, and tries ten at once. So a queue of 1,000 lasts for 100 times as long.

**Fix.** A receiver has validated a request before it finds the log full, so it knows when the spans have ended. It reports the age of the oldest that it has refused in the last minute (`log/src/refused_ages.rs`).
A pin that is due to expire stays, with the clock stopped, while that age reaches back to within a lookback and a reach after the stop. A queue is tried from its head, so nothing behind the requests that are being tried is older.
The pin also stays while a receiver has run for under a minute, or a new leader has not heard of it, as neither can tell.

The time that counts is fixed, so every live sender leaves it, whatever its clock. Spans that ended over an hour before the last accepted request do not count. Otherwise a clock that is two days behind would stop the intake for two days.

| Option | Verdict |
|---|---|
| Receivers date the requests that they refuse | Chosen. It was first rejected for its cost, but keeping what was acknowledged comes before running on |
| Take just the overdue requests beyond the log's size | It breaks `--log-size`, and cannot work on a full disk |
| Drop the oldest blocks first, and only as room is needed | The roots of this case are the oldest blocks. A queue that is larger than the log pushes out the rest too |
| A bit for each range of ages, so that a slow clock hides no queue | With 64 bits a range is 19% wide, and the expiry comes 8% after the patience |

**Cost.** An unattended stop lasts until the senders have given up what they had queued by a lookback after it. For a Collector that is its patience for every ten requests, so days are possible. Their newer spans are dropped at the sender meanwhile.
More room or `etg accept-gap` ends that at once. Senders without such a queue add at most 75 s. Nothing changes for a request that is accepted.
A receiver that has accepted nothing since its start counts spans of any age, so there a slow clock prolongs the stop by its offset.

**What no design can fix.** A load balancer sends nothing to receivers that are not ready. A queue behind it then sends the same packets as a sender that has given up, namely none. So does a sender that is cut off, and one whose clock is ahead seems to have newer requests.
To take any request, a full log must drop spans that such a queue may need. The patience decides when, and the traces are marked. [Limits](../limits.md#what-no-design-can-fix) says so.

**Tests.** The case NI1, and `log::a_stopped_log_keeps_everything_for_a_queue_that_outlasts_the_patience`, with a change of leader and a restart of the receivers.
The planner's `a_full_log_holds_the_clock_for_a_queue_that_outlasts_the_patience` has no refusals in its reports, which is the case of the load balancer. It stays a known failure.
