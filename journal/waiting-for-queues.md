# Waiting for senders' queues, and for a failover

## The problem

With a bucket that takes a second more for a minute, traces waited 96 to 100 s at 2M spans/s, although no request was over 52 s late. On twelve shared machines at 6M spans/s, a few Collectors fell 12 s behind
without any fault, and no trace was released for 42 s. To find out why, the planner printed the outages of each plan.

Unless a row says otherwise, figures are single runs of `etg-lab bench target-slow-bucket --rate 430000 --seconds 100 --seed 7301`, on 32 cores that did much other work. The largest Collector is as large there as at 2M.

## What the wait consists of

| Cause | What it cost | Change |
|---|---|---|
| [Each slow write was added to the whole queue](bugs/sq1-slow-writes-add-to-a-queue.md) | The settled time stood still for 80 s | It overlaps with a queue that is known |
| [The same queue counted as lateness too](bugs/sq2-queue-counts-as-lateness.md) | About 5 s while writes are slow | The receiver notes by how much it was holding time back |
| [Uploaded batches took a round trip each](bugs/sq3-uploads-outlast-the-timeout.md) | Answers after up to 6.6 s when the bucket turns slow | The writer joins them |
| A Collector's ten requests in flight | 49 s | None is possible: a round is a write and a check, or 2.1 s |
| **A trace waits for a queue twice** | 26 s | Not built |

With the first three changes, the settled time is never more than a reach and 2 s behind the slowest Collector. The longest wait fell only from 87.7 to 81.0 s, and its median in that minute from 67 to 61 s. **The aim of 60 s is missed.**

At 2M spans/s, with the seed 7303, it was 94 s against 100 s before. Eleven requests timed out in place of 48, and 30% of the traces were marked, as before. Those timeouts no longer come when the bucket turns slow, but in its
spell of 503s: each retry costs a second more, and a segment of over 1 MiB is sent only once. That is inferred from their times. The largest Collectors then work their queues off at under twice their traffic.
The sale waited 8.9 s, and cost $1,206 for each million spans/s, where six earlier runs cost $1,167 to $1,250.

## Why a trace waits twice

A trace is quiet once no span of it has *entered* for a reach, and a queue keeps that reach from running. So a trace from second 11 of the slow minute gets its last span out of the queue at second 60. It then waits until the
Collector has delivered what was due at second 66, which takes until second 92. A queue of constant length costs twice that length.

The second wait is needless if the span came from the queue, and needed if it came from a prompt sender. The table cannot tell, as it knows only the block of each span. These ways were thought through, and none was built.

| Way | Why not |
|---|---|
| Count each new span as due at most a reach after the one before | That is sound only if spans are counted, and not blocks. A trace of 20 spans then gains nothing |
| Compare the trace's last end with that of the spans that the Collector has delivered | A host with a slow clock would have its traces cut short |
| **Store with each request for how long it was queued, and let a row wait from when its last span was due** | This is the way to about 58 s. It changes the segment, the pull, the saved row and the waking of rows. It must also trust the receiver's estimate in the direction that cuts traces short: today a queue that is imagined only delays them |

## Acknowledgements

A Collector's rate is ten requests for each round. Of a round of 0.22 s, the bucket's two answers take 0.08 s, moving 8 MB 0.09 s, and the rest goes to making and validating the requests.
The 0.19 s of `gather` are the wait of a batch's *oldest* request. A blocked Collector's requests hardly wait for it.

These figures are from the real appender in simulated time, beside 43,000 spans/s from SDKs, on a bucket with the lab's usual latencies. Each cell has thousands of spans a second, and then writes a second.
The slow machine moves 40 MB/s on a connection, adds 20 ms to each answer, and has a second Collector with 100,000 spans/s.

| Write at once for | 200,000 spans/s | The same on a slow machine | A backlog | A backlog in requests of 1 MB, over HTTP/1 |
|---|---|---|---|---|
| Nobody, as before | 200, 7.6 | 168, 7.6 | 359, 5.0 | 117, 7.9 |
| A sender that has had ten requests in flight, or a queue of 1.5 s | 200, 8.3 | 194, 12.3 | 387, 18.5 | 95, 15.7 |
| A sender with such a queue | 200, 7.6 | 182, 10.2 | 389, 17.3 | 95, 15.7 |
| **One that keeps having ten in flight for a second** | 200, 7.6 | 195, 11.8 | 387, 15.2 | 117, 7.9 |

The last costs nothing while Collectors keep up, and gains 8 to 16% once they do not. It is only for large requests: small ones are quickest if all ten are in one write, and lost a quarter.

- **The guess was that gathering is most of what caps a Collector.** It is not, and no pace of writes gets much beyond 400,000 spans/s. That takes [several slots or overlapping writes](writes-in-flight.md), or more Collectors.
- Uploading smaller batches took twice the writes and was slower. Uploading only larger ones lost the whole gain on the slow machine.
- The shipped configuration's requests of 1 MB carry about 80 MB/s in this model if the Collector makes one in 20 ms, and 38 MB/s if it takes 75 ms. To recognise its connections for 100 or 150 ms after an answer, in place of 50,
  gained a fifth at 45 ms and lost at 75 ms. That was left as it is.

## A lost zone

With `--failover 10s`, traces wait 32.9 s for senders, where the slowest request of a run takes 21 s. At 300,000 spans/s they reached the backend after 35.0 to 35.3 s, and after 37.0 s when the rest were released together.
**The 35 s are missed, and no shorter wait was found that is safe.**

A request that fails at once can fail three times in 10 s, and then rest for 16.9 s ([D3](bugs/d3-declared-failover-is-too-short.md)). If tries hang, it fails only twice. But nothing shows that they hang: a receiver that is cut off from the bucket
and from the collectors is as silent as a lost one, and refuses its senders at once. A request at rest leaves no trace either. A balancer that drops a receiver within 6 s leaves no time for the third failure, so `--failover 6s` makes the wait 23.3 s.
