# The longest waits without a fault

## The problem

In `etg-lab bench target-sale` at 2M spans/s, the median wait at the backend was 7.7 s and the longest 10.4 to 11.9 s, against a promise of 10 s. The bucket's long tail was suspected.

## What the waits are made of

A temporary build printed each cut, fault, plan and finished window, each window that a reader had passed, and every request or stage that took over a quarter of a second.
These are four runs of 40 s on a quiet machine with 32 cores. Each cell has the median, the p95 and the longest, in seconds.

| Stage | Run 1 | Run 3 | Run 2, with the changes below and repeated cuts |
|---|---|---|---|
| Waiting for a slow write or a stall | 0, 1.19, 1.46 | 0, 0.77, 1.26 | 0, 0, 1.34 |
| From the deadline to the cut that confirms it | 0.45, 0.70, 0.77 | 0.26, 0.68, 0.74 | 0.35, 0.55, 0.66 |
| That cut | 0.03, 0.07, 0.09 | 0.03, 0.06, 0.15 | 0.04, 0.08, 0.20 |
| Indexing, and putting the window off | 0.16, 0.52, 0.61 | 0.13, 0.52, 0.56 | 0.13, 0.51, 0.56 |
| Storing the plan | 0.09, 0.17, 0.30 | 0.07, 0.17, 0.28 | 0.08, 0.16, 0.25 |
| Assembling | 0.25, 0.48, 0.56 | 0.26, 0.48, 0.67 | 0.25, 0.45, 0.60 |
| Until the exporter has read the window | 0.05, 0.11, 0.16 | 0.03, 0.10, 0.15 | 0.03, 0.11, 0.18 |
| The whole wait at the backend: median, longest | 7.9, 11.3 | 7.7, 10.8 | 7.6, 12.0 |
| The longest before the traffic ended | 10.0 | 9.8 | 10.3 |

Run 4 was like run 2, but a receiver reported a stall of 3.8 s. Its median was 9.2 s and its longest wait 13.4 s.

**The guess was wrong: hedging does cut the bucket's tail off.** No hedged request took over 0.9 s, and none of an assembler over 0.63 s. Two other causes made the long waits. [Both are fixed](#the-false-queues).

1. **Receivers report queues that have no slow answers behind them.** In all four runs, a queue of 4.6 to 5.4 s was reported about 4 s after the traffic had ended, while no answer took over 0.75 s. That made the longest wait in three runs.
   SDKs then send what they still hold, so the spans' age grows. In run 2, a queue of 1.4 s in the middle of the traffic made a wait of 10.3 s. In run 4, one of 1.8 s stayed for the 30 s after the stall.

   The first guess was that one slow answer lets the receiver's old debt hold time back. A limit on that changed nothing (12.1 s without it, 13.0 s with it). Four further runs printed each wait as it began.
   In 14 of 15, the track's own debt (`receive/src/sender_queues/track.rs`) was about as long as the run so far, while the receiver's was under 2 s. On a bucket, a busy sender always has a request in flight, so it counts as throttled from its first second.
   Any excess of 1.5 s over its lowest lag is then taken for a queue. `Doubt` did not explain it, not even at the end of the traffic.
   `target-sale --seconds 25 --seed 6` reproduces that: from 12 s on, a queue of 1.7 to 3.3 s is reported nearly throughout, and the median wait is 9.0 s. Why the lag rises there was not traced.
2. **Slow writes.** Each run had 5 to 12 writes that were over 0.5 s late, most of them by under 0.6 s. Each holds traces back for 0.8 to 1.5 s, and makes waits of 9.0 to 10.0 s.
   Answers usually took up to 0.7 s, so the limit lies within their usual range.

Without those two, the longest wait in each two seconds was 7.8 to 8.7 s. At 10,000 spans/s it was 8.4 to 9.0 s, also with a killed leader or collector. There, receivers leave 0.4 s of each cut unconfirmed, against 0.25 s at 2M.

## What was changed

None of these was timed by itself, and none shows in the longest wait at 2M.

| Change | What it saves |
|---|---|
| An OTLP exporter goes on sending while it saves its checkpoint | Three to six round trips once a second, and up to 0.5 s for a slow deletion (read from the code) |
| A calm window is not put off beyond 1.2 s after its reach | Up to 0.45 s after a slow write, below 500,000 spans/s |
| A straggler that finds no credit for a hedge asks again | Up to 1 s, after a burst has used the credit up |
| A reader that has caught up polls for plans every 100 ms, and not beside each poll for a part | About a third of the exporter's 15 reads of plans a second at 10,000 spans/s (calculated) |

## What was tried and not kept

[`repeated-cuts.patch`](repeated-cuts.patch) aims each cut by a percentile of the unconfirmed time, and repeats a cut after 100 ms if it has missed its deadline. That step's p95 fell from 0.69 to 0.55 s, in one run.
But in the frozen scenario `first_write_after_a_drain_on_a_slow_bucket` a segment was then fetched four times, and the cause was not traced.

At first, readers of any store looked ahead less. `a_shard_runs_ahead_of_a_slow_one` then had only four open windows, probably because the simulated reader's requests shift the random latencies. Only a bucket's readers do so now.

## The false queues

The lag rose for two reasons, which have one shape: a request's newest spans got older, and its oldest did not.

1. **A fast clock set the usual lag.** One host in fifty is up to 2 s off, and a request was dated by its newest span. Once such a host had been in most of 15 requests, the lowest lag was 2 s too low for a quarter of an hour.
2. **The traffic thinned out.** After an incident only timed-out callees go on. Their SDKs hold each span for up to 5 s, and their times keep advancing, so they did not count as standing still.

The generator's exports at 2M spans/s were batched as the lab does, and replayed through the receiver's detector with answers every 250 ms. That is seven seeds of 25 s, four with the incident, and four ways to assign hosts to 18 Collectors. No Collector had a queue.

| Of 504 Collectors | Held back in the traffic | After it | Longest, s |
|---|---|---|---|
| Before | 9 | 36 | 7.4 |
| A request is dated by the upper quartile of its exports' newest spans | 0 | 44 | 5.7 |
| A queue needs two recent requests whose oldest spans are 1.5 s older than usual | 5 | 18 | 6.7 |
| **Both** | 0 | 0 | 0 |

The second rule hides a real queue only while hardly any span enters over 6.5 s after its end, which an SDK with its default timer could always do unnoticed. So the usual width of a request counts for 5 s at most, and is a median. Otherwise one phone's old span would hide a queue.

- **The second rule first applied to all requests.** An independent reading showed that it then hid a queue of up to 5.5 s at a surge, when busy SDKs fill their batches at once, and a few quiet ones still hold their spans for 5 s. It now applies only to exports of few spans, which a surge does not make. The replay holds nothing back with any limit from 16 to 128 spans, and 16 was chosen.
- The quartile alone makes thin traffic worse, as the few exports of a batch are then all old.
- At first the wait was cut to the excess of the single oldest span. One slow clock then still held one of 144 Collectors back by 3.5 s.
- To demand that a sender has all its requests in flight was rejected on paper. The largest Collector is near that all day, and behind a balancer no receiver can see it.
- To delete the detector was rejected too. Following senders' progress sees a queue only from 5.5 s on, when a span that its SDK has held for 5 s is long overdue.

## A queue that looks like thin traffic

The second rule hid more than it had to: a queue of 1.5 to 5.5 s at any sender with exports of 16 spans or fewer, which 436a3c48 awaits. It now needs all that thin traffic implies.

- The SDKs' timers run as before, so some recent request has a span that is at most 0.75 s younger than the oldest usually are.
- The sender has fewer than ten requests in flight, and its requests do not follow the answers in bursts. Thin traffic makes few requests, so the objection above does not apply.
- No wait for that queue has begun.

Letting the receiver's own debt overrule the rule was rejected on paper, as one slow write at the end of the traffic would bring the false queue back. The replay of 504 Collectors was not repeated.

**The rest cannot be told apart.** Let a sender have one request in flight, and each export one span that is 5 s old and one that is 4 s old. That is what an SDK sends whose timer has held them.
It is also what an SDK sends that exports at once into a queue of 4 s. The first is healthy traffic, which must be prompt and unmarked. In the second, no span enters later than that timer could have made it.

## Slow writes

A slow write is awaited twice: time is not confirmed while it hangs, and the requests behind it get time afterwards. The second wait lasted until 0.5 s after the cut that found the write, however little it was late.
A sender's queue is first in, first out, so nothing behind the write is delayed by more than the write was. That now bounds the wait, below the 2 s from which a sender may give up.
A write that is 0.55 s late delays a trace by 0.55 s in place of 1.44 s (calculated by the model). Most of that is the first wait, which only a quicker write can shorten.
