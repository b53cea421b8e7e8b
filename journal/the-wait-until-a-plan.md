# The wait until a plan

## The problem

On the long-tailed bucket, the sale at 2M spans/s had a longest wait of 11 to 16 s, against an aim of 9 s. Runs fell into two groups, also at 1M. To find out why, the planner printed each cut, its indexing and each plan, and
each receiver printed the parts of the time that it left unconfirmed. The runs were at 250,000 and 1M spans/s on a busy machine.

| Cause | What it cost | Change |
|---|---|---|
| Acknowledgements throttled the largest Collector ([920](bugs/920-slow-acknowledgements-throttle-a-collector.md)) | Up to 5.4 s at 1M, and 8.9 s at 2M | Its batches are written after 100 ms |
| A sender's backlog stopped time for 15 s once that sender had fallen silent | Up to 15 s, at the end of the traffic | That is so only if one of its requests may have failed |
| Calm windows were put off | 0.45 s | Only below 500,000 spans/s |
| A receiver confirmed time only up to its last but one look at its connections | 0.35 to 0.4 s in every cut, and now about 0.25 s | It goes by the last reply that TCP has acknowledged, and looks at four busy connections every 50 ms |
| One 503 took all credit for hedges, and the first 20 creates of each size had none | 1 s for each stalled request | A reserve for requests that take twice the p95 |
| A busy collector took all receivers for silent | A listing of every slot, and 0.35 s | Its own delays no longer count against them |

The changes were not timed apart. At first, 200 ms of a busy thread counted as a sign that a request may have failed. One run at 1M on an overloaded machine then had a median of 7.9 s and a longest wait of 15.7 s,
with no answer later than 1.5 s. That run was not traced. The sign now takes 2 s.

## On a quiet machine

These are three alternating runs of `target-sale --seconds 40 --readers store` at 2M spans/s, with release builds on 32 cores. The new build also had that day's changes to collectors and assemblers, and printed its cuts.

| | 1089c6f6 | New |
|---|---|---|
| Longest wait at the store | 40.3, 13.8, 16.3 s | 9.3, 9.6, 9.4 s |
| Median | 15.1, 8.7, 8.9 s | 7.6, 7.5, 7.4 s |
| Mean of `until_plan` | 12.7, 2.5, 2.6 s | 1.3, 1.3, 1.3 s |
| Slowest answer to a sender | 9.8, 4.4, 4.6 s | 1.0, 1.1, 1.0 s |
| Requests, in dollars a month | 1,936, 1,797, 1,820 | 2,132, 2,099, 2,088 |
| Right answers | The last two | All |

The aim of 9 s is still missed. Each new run had two to four waits for a stall or a slow write, of 0.7 to 1.1 s. One burst took 12.1 s, with windows that needed up to 2.3 s after their plan.
One run of `target-many-nodes --seconds 20`, with 512 receivers, took 9.2 s, and no request failed. Its receivers left about a second unconfirmed in every cut.

## What was left as it is

- **Cuts every 200 ms.** By calculation they gain 0.1 s, unless windows are as frequent. Each costs two writes for every shard.
- **Putting a cut off by up to 400 ms**, so that it confirms a deadline. With less time unconfirmed, 250 ms is enough. Trying it found [921](bugs/921-failed-write-stays-in-the-log.md).
- **The wait after a write that is 0.5 s late.** It costs every trace about a second, but an SDK's next request does wait behind that write.

The first guess was that a slow write counts as a fault for seconds. It never cost more than 1.5 s.

## What it costs

From 500,000 spans/s on there are about twice as many windows in calm traffic. With uploads hurried too, six receivers at 1M spans/s made 36 writes a second in place of 26, so only a writer that is free is hurried.
