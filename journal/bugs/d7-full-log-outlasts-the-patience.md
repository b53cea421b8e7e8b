# D7. A full log stays stopped when nothing can need it

**Status:** taken back by [KA1](ka1-stopped-log-drops-spans.md), as the fix below lost acknowledged spans. [105](105-calm-traffic-stops-a-small-log.md) and [902](902-backlog-after-a-full-disk.md) have what remains.

**How it showed.** In a review of the engine, a burst filled the log, and its sender gave up. Long after the declared patience and the lookback, every request was still refused.

**Cause.** Trimming waits for retries, and retries wait for room. The logical clock stands still meanwhile, so no wait ever ran out.

**Fix.** Once the log has taken nothing for the senders' patience, in real time, the clock runs again. A lookback and a reach later, every request that could need the log's blocks has been given up. The pin then expires: the waiting traces are output with a mark, and the old blocks go.
A new pin begins at once, for the requests that senders still have. Plans record the age of a pin 32 times. The first attempt lacked that, and each change of leader began the patience anew.

**Not chosen.** The review proposed to write the pin off, as `etg accept-gap` does. That also drops what the log takes afterwards, for as long as the queues keep it full, and cost 3,300 traces an acknowledged span in bug 902.

**What remained.** An independent check of the fix found that a Collector's queue outlives the patience, and that traces in it then lost their acknowledged spans. Receivers now [date the requests that they refuse](ni1-queue-outlives-the-patience.md), and the pin stays for those.

**Cost.** A stop that nobody attends to lasts 65 minutes by default. Queues that are larger than the log stop it again.

**Tests.** `cargo test -p etg-sim --test scripted a_stopped_log`: one shows that the pin expires, also through restarts, and one that it does not expire early.
The planner's `a_full_log_is_pulled_and_then_holds_the_clock_and_every_release` demanded that the clock stands still for 400 s with a patience of 300 s, which is this bug. It now demands the same with a patience of 401 s.
