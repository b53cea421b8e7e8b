# A slow bucket

## The problem

At 2M spans/s through receivers, the sale waited 29 s on a bucket that takes 50 ms a request. We logged every request in the lab's proxy, and
joined that with the plans and with the phases of each step. Bandwidth was not the limit. Most causes were requests that are made one after
another, and some of those fed on themselves.

All figures are single runs of `etg-lab bench SCENARIO --local-bucket DELAY`, of 25 to 60 s, on 32 cores that did other work too.

## The causes

| Where | What we saw | Change |
|---|---|---|
| Acknowledging | Every ninth write first measured the log, in 11 requests. A segment took at most 256 MB of spans, so the receiver never caught up | Three rounds, beside the write. Segments take 1 GB |
| Cuts | A collector searched a busy slot for 0.9 s. The call was hedged and dropped, so that collector learnt nothing and searched again at its next turn | A listing, once one request has found anything new |
| Confirming time | With a report every 500 ms, many cuts found none that was new | Every 250 ms while requests are waiting, for up to $0.85 more a day |
| Indexing | The three blocks of a segment went to three collectors in turn, and each fetched its index in two rounds | A segment stays with one collector. All slots share one rotation |
| Planning | Once two plans were ripe at once, windows stayed small and in lockstep. Each took longer than the time that it owned | While errors are few, one window owns all that a hiccup has left |
| Pulling | One round for each pull. Gaps between wanted requests flushed a small cache | A dense pull reads ahead. Gaps are at most a page, and an old header is fetched alone |
| Publishing | The pages of a burst were stored one at a time, which carried half of the output | Many at once |
| Reading | Four pages at a time, and none while `etg cat` printed. The check for a lost part took up to 14 requests, in which no part was read | Up to 32, on another thread. The check ends when the part comes |
| A new leader | Its clock lost all the time since the last plan | With receivers it counts from when that plan was first read, by at most the usual 2 s |
| The lab | The proxy's listen backlog of 128 overflowed, and a dropped connection cost a second | 4,096 |

A receiver now counts its 2 s without the log from when its last successful write was sent. The price is that it refuses if every request takes over
1.25 s, where the limit used to be on the time between replies.

## Results

| Scenario | Before | Now |
|---|---|---|
| `real-sale`, 50 ms | 29 s | 9.0 s |
| `real-sale`, 100 ms | Over 20 s | 9.4 s |
| `real-burst`, 50 ms | Over 70 s | 13 to 37 s |

With 100 ms, the median block of the sale spends 0.5 s on its way into the log, 0.2 s until a cut, the reach and 1.05 s until its plan, 0.2 s storing
that, 0.7 s in the assemblers and 0.1 s in the reader.

## Wrong guesses

- **One write in flight is enough.** A write and its listing take 0.33 s with 100 ms. Overlapping them would save about 0.2 s of the wait, and was not built.
- **A larger cache of segments.** Taking a third of the memory for open records doubled the collectors' CPU time in the burst, as a segment then no longer
  fits while all shards pull from it. It now gets a twelfth of that memory.
- **No lockstep on live streams.** In the burst the shards then drifted 2 s apart, and each decompressed the records again.

## Still missing

This was so when the above was done. [Later changes](old-blocks.md) brought the burst to 9.6 s, and those seeds pass.

**The burst misses the 10 s.** It waited 13, 16, 22 and 37 s in four runs of builds with most of these changes, beside much other work.
A window comes every 0.4 s, and its step takes 0.40 to 0.50 s: 0.02 s for entries, 0.15 s for the pull, 0.17 s for examining, and
0.07 s to pull what is ahead for snapshots. Looking up records or postings in the bucket adds 0.03 to 0.1 s. So any delay is never made up for. The last
two are round trips in the step's path, which an assembler could avoid or overlap.

Of 1,200 fresh seeds with receivers, four wait 10.1 to 10.8 s when the leader is lost with 100 ms to the bucket. Two frozen seeds wait 10.04 s.
