# NR3. A Collector on a slow link of its own delays all traces

**Status:** the page is prompt, and the output waits

**Found by** an independent check of the fixes for senders and alerts.

**How it showed.** It sent 20 kB requests over 480 kbit/s. Another service's traces waited 71 s after 70 s of that, and 187 s after 400 s.

**Cause.** The fix of NQ1 put every slow upload down to the receiver's link.

**What failed.** Senders that deliver without a queue or a lost packet were taken for proof that the slow link is that sender's own. Only the traces that had a span from it then waited.
But a trace whose only spans from it were still in its queue came out [partial and unmarked](ng1-queues-taken-for-a-senders-own.md): 65 of 100. That is worse than the delay.

**What remains.** All traces wait, for at most a minute for each request that the sender has had in flight. A receiver cannot know which traces have spans in a queue, so the only other right answer is to mark them all. That was not tried.

**Tests.** The case NR3 is an expected failure.

**Later.** The queue no longer holds pulling back, so the page shows the waiting traces after one reach: see [Following the senders' progress](../senders-progress.md).
