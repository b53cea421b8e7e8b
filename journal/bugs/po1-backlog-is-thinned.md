# PO1, PO3. A limit on a rate thins the backlog after a fault

**Status:** fixed from version 14 on

**Found by** an independent check of the policies.

**How it showed.** Traffic was a fifth of the limit. With `--export-limit`, 957 of 2,500 error traces were never exported after one kill of the receiver, and 2,548 of 4,500 after a node's pause of 60 s.
`rate_limiting` lost 2,282 of 4,500 in such a pause. With batches every 5 s and no fault, a storm got 730 of a limit of 2,500, and small kinds lost a third.

**Cause.** Both limits were refilled by the logical time of the window that released a trace, for up to 2 s. That clock stands still in a fault, and a fault or a batch releases many seconds' traces at once.

**Fix.** Plans record the real time that the logical clock has left out (`RealTime`). A takeover is measured by the boot clock, or else by the collectors' wall clocks. Every limit now has one `Budget`: a timeline of which each
trace spends a piece, in the real time in which it entered or a fault kept it out, or in the 5 s before. Unspent time does not expire, so it does not matter when the trace is released. A backlog from before the store began goes by its spans' own times.
A trace that is old by its host's clock may also use the unspent time of then. Without that, 1,449 of 2,800 passed after the senders were cut off for 40 s.
The budget keeps a debt, so a rate limit now also holds for large traces (PO13).

| Option | Judgement |
|---|---|
| Refill the old credit by real time, without its cap | On paper. Any flood after a calm would get all of the calm, and held traces come a minute after their time was spent |
| A second credit for backlogs, tried first | On paper. In a storm's backlog the lowest IDs take it all, and a small kind loses as much as the storm |
| **A timeline** | Chosen |
| With it, one level however many kinds there are | Tried. With 70 kinds on 8 shards the credit settled near two traces, and counts by `th` were 8% too low. Dividing the level and giving it a floor made that 4% |
| With it, buckets that drain through all of a backlog | Tried. They forgot which kinds were frequent, and a rare one lost 1 of 20 |
| With it, keeping a whole batch of credit for errors | Tried. Sampled traces got 1,647 of the 2,000 spans a second that errors left. Keeping only what is expected next made that 1,950 |

**Cost.** After a calm, about 7 s of a limit can pass at once instead of 2 s, since the first batch of 5 s looks like any burst. A backlog reaches the backend as fast as that accepts it. In a storm's backlog, small kinds borrow their share on top
of the limit, and later seconds repay that. If the streams were wholly idle before a takeover, the first block after it gets that idle time too.
A flood from a host whose clock is behind, by up to 15 minutes, can once use what was unspent in that time, and so get twice the limit for that long.

**Tests.** The simulator's `limits::` sends four fifths and twice the limit through each fault, and counts what its own reader finds. Its first eight cases failed before. Unit tests in `export_limit` and `rate_limits` have the batches.

**What remains.**

- Each shard has an equal part of a limit. Traffic close to the limit is thinned where a shard's part is only a few traces, or where the traces fall unevenly.
  With random arrivals at 80% of the limit, 100% pass at a part of three traces a second, 98% at one, and 86 to 96% at 0.3.
  Dividing by the shards' last demand was not built: keys make their demands independent from one second to the next, so the last says nothing about the next.
- Counts by `th` seemed 4% low on 8 shards. The guess was the probability of 0 for a trace that the debt does not afford. A steep curve in its place made that 3.6%, and was undone.
  Over 55 hours of random traffic the counts are within 0.35% with either, so a short run mostly lacks the few traces with very high weights. `the_thresholds_add_up_to_the_traffic_…` guards that.
- A backlog whose cause `etg` has not seen is a surge as far as it is over 15 minutes old, or its hosts' clocks are ahead.
- If all machines have rebooted and a collector's wall clock has lost part of that time without going back, the backlog gets that much less.
- A change of the shards forgets what was spent.
