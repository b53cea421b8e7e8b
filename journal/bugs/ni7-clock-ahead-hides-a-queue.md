# NI7. A fault's queue is not awaited if its hosts' clock is ahead

**Status:** fixed

**Found by** an independent check of the fix of IN3.

**How it showed.** The only receiver was away for 60 s, and the clock of a Collector's hosts was 20 s ahead. Of 787 traces, 139 and 163 were partial and unmarked.

**Cause.** A new process does not know a sender's usual lag. It took the clock for right whenever that was plausible, so the last 20 s of the queue looked prompt.

**Fix.** While the lag is shrinking, the queue counts as having been as old as the fault, whatever the clock says (`receive/src/sender_queues/recovery.rs`).

**What failed.** Applying that to every track. The median of a resource that comes every few seconds went on shrinking after the queue had drained, and held time back by 27 to 51 s. So it takes six requests in 5 s.

One run on an overloaded machine still had 395 of 805 traces partial. Its queue hardly shrank, and the wait ended after one backoff. A model shows the same if requests follow the answers by over 50 ms, as the sender then does not count as blocked. Now one does that is throttled and sends in bursts.

**Cost.** The wait lasts up to 5 s longer than the queue. A sender with a slow clock that always sends in such bursts is taken for a fault's queue, for at most the patience.

**What remains.** A queue that keeps its length, behind a clock that is ahead by as much, brings a new process the same requests as a prompt sender with a right clock. Of one that grows, the growth is seen.

**Tests.** `cargo test -p etg-receive a_clock_that_is_ahead`, and the case NI7.
