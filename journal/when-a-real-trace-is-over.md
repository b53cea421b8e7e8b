# When a real trace is over

**Problem.** `etg` outputs a trace when the reach, 5 s by default, has passed since its first error. That is right if all
spans of a trace enter the streams within the reach of each other, and real SDKs make no such promise. They export each
span within about 5 s of its *end*, and a callee that has timed out, a retry or a queued job may end much later. A trial
with real SDKs found a quarter of failing traces partial when they were output.

Holding traces is a large change to the engine, so the rule for releasing them was modelled first. The targets were:

- 99% of failing traces **whole** at first output, which means with every span that ever reaches the streams;
- a 95th percentile **wait** of at most 8 s, from the arrival of the last span to the output;
- under 1% of the OpenTelemetry demo's failing traces **held to the limit** of 60 s.

**Decision.** A trace is released when none of its spans has arrived for **6 s** and it has no **open end**: no missing
parent, no abandoned call without its server span, and no message without its consumer. It is released in any case 60 s
after its first error. The rule is in [`crates/hold`](../crates/hold/src/lib.rs). All figures for it
below are the model's. [Where to hold a trace](where-to-hold.md) describes how the engine applies it.

## The data

| Name | What it is | Failing traces |
|---|---|---|
| Shop | Three runs of [the test shop](../lab/shop/README.md), of 5 minutes each, with seeds 1 to 3 | 7,419 |
| Trial | The capture of that first trial: another shop, written separately, on Node.js, Flask and FastAPI | 1,871 |
| Demo | `astronomy-oteltraces.zst` of the project `splunk/stef`, from the OpenTelemetry demo | 1,258 |

The last two are not in this repository. The demo's capture has no arrival times, so those are estimated from the latest
end of a span so far. Both shops were built to fail in awkward ways, so their totals depend on the mix of failures that
was chosen. The figures for each kind of failure are the ones that carry over to other systems.

```sh
for seed in 1 2 3; do etg-lab shop --seed $seed --capture shop$seed.zst; done
etg-lab hold-model shop1.zst shop2.zst shop3.zst --silent-peer localhost
etg-lab hold-model --untimed astronomy-oteltraces.zst
```

## The baseline

This is commit 04489a2 with its default reach of 5 s and lookback of 30 s, behind the Collector and Kafka. The three runs
went side by side on 32 cores that were busy with other work too. Every failing trace came out once.

| Kind of failure | Traces in each run | Whole: seed 1 | Seed 2 | Seed 3 | The rest |
|---|---|---|---|---|---|
| An exception, a refused connection, a third party's 503 or timeout | 960 | 100% | 100% | 100% | |
| A job that fails, or a handled error and then a job in another trace | 360 | 100% | 100% | 100% | |
| The crash of a process, and calls to it while it restarts | 12 to 14 | 100% | 100% | 100% | |
| A handled error, then a background thread | 180 | 99% | 94% | 89% | late records |
| An error, a back-off of 2 to 6 s, then success | 240 | 85% | 40% | 42% | late records |
| A handled error, then a queued job | 180 | 54% | 46% | 50% | late records |
| A timeout after 1 s, while the callee runs for 3 to 12 s | 480 | 18% | 20% | 17% | late records |
| A request of 50 s, with its error at the beginning or at the end | 60 | 0% | 0% | 0% | **lost spans** |
| **All** | about 2,473 | **76.7%** | **71.9%** | **71.4%** | |

The 95th percentile wait of the whole traces was 5.7 to 5.8 s. In each run, 360 spans of the slow requests were never
output, because they lay beyond the lookback. The share for retries varies because it depends on how the services'
batches happen to be out of step, which stays the same throughout a run.

## The model

`etg-lab hold-model` sees arrivals, and releases traces, only at a cut every 0.4 s, as the engine does. It assumes a
lookback that is longer than any trace, and leaves out the time for assembling and printing.

To check the model, it was given today's rule. On the trial it predicted 77.1% whole, and `etg-lab replay` measured
77.3% through files and 77.4% through Kafka. On the shop it predicted 74.9%, and the runs measured 73.3%; the slow requests
that lost their beginning to the lookback are 1.2 points of the difference. **The real engine adds about 0.5 s**: with a
reach of 6 s, traces whose last span was their error waited 6.9 s at the 95th percentile, where the model's most is 6.4 s.

## Options

Except in the first table, each row differs from the chosen rule in one respect. The shop's bank is named as a silent
peer unless the row says otherwise.

### A longer reach, and no hold

| Output after the first error | Shop: whole | Trial: whole | Shop: wait p50 | Shop: wait p95 |
|---|---|---|---|---|
| 5 s (today) | 74.9% | 77.1% | 4.2 s | 5.5 s |
| 10 s | 92.5% | 95.5% | 8.7 s | 10.2 s |
| 30 s | 98.8% | 100% | 28.6 s | 30.2 s |
| **The chosen rule** | **99.9%** | **99.3%** | **6.2 s** | **6.4 s** |

No fixed time meets both targets. Every trace pays for the slowest, and a request of 50 s is still cut short.

### From when the reach is counted

| The reach of 6 s runs from | Shop: whole | Trial: whole | Shop: wait p50 | Trial: wait p50 | Shop: wait p95 |
|---|---|---|---|---|---|
| The arrival of the first error | 96.91% | 98.29% | 4.6 s | 2.9 s | 6.3 s |
| The latest end of a span | 99.87% | 99.14% | 5.7 s | 4.9 s | 6.4 s |
| The same, with clocks up to 5 s off | 99.87% | 99.14% | 6.1 s | 6.0 s | 6.4 s |
| **The last arrival of a span** | **99.92%** | **99.31%** | 6.2 s | 6.2 s | 6.4 s |

Counting from the latest end was the first design, because it matches what SDKs promise. It saves 0.5 to 1.3 s at the
median and nothing at the 95th percentile. But it compares the clocks of different hosts. The one assignment of skews
that was tried only cost time; a callee whose clock is far *behind* would push it towards the first row. Counting from the
last arrival is never earlier, reads no clock but our own, and needs no more than the cut of the trace's newest span.

### Which open ends hold a trace

| Awaited | Shop: whole | Trial: whole | Shop: held to the limit | Demo: held to the limit |
|---|---|---|---|---|
| Nothing | 91.60% | 90.43% | 0% | 0% |
| All but callees | 94.89% | 92.73% | 0.24% | 0.24% |
| All but consumers | 99.41% | 97.01% | 0.24% | 0.24% |
| All but parents | 98.63% | 99.31% | 0% | 0% |
| **All three** | **99.92%** | **99.31%** | **0.24%** | **0.24%** |

Each of the three is needed for 99% on at least one capture. In the shop, the traces held to the limit are the 15 whose
process crashed, and 3 requests of 50 s whose last spans came less than the reach before the limit.

More than half of the demo's failing traces have no root, because their caller exported nothing. So one missing parent is
excused, if the trace has no root and all children of that parent are entry spans. That leaves 3 of its 1,258 held.

### Telling an abandoned call from one that was never sent

A timeout and a refused connection both leave a client span with no status code, and only the first has a callee to wait
for. gRPC says which it was, with `DEADLINE_EXCEEDED` or `CANCELLED`. HTTP does not: for the same timeout, Python's
`requests` wrote the `error.type` `ReadTimeout`, and Node's `fetch` wrote `23`. So the rule goes by the call's duration.

| An unanswered call is awaited if it took | Shop: whole | Trial: whole | Shop: held to the limit | Trial: held to the limit |
|---|---|---|---|---|
| Any time | 100% | 100% | 30.85% | 36.40% |
| 20 ms | 99.92% | 99.31% | 0.28% | 0.16% |
| **100 ms** | **99.92%** | **99.31%** | **0.24%** | **0%** |
| 500 ms | 99.92% | 99.31% | 0.24% | 0% |
| 2 s | 96.67% | 92.73% | 0.24% | 0% |

Both shops time out after 1 s, so the data cannot choose between 100 ms and 500 ms. The shorter was taken because real
timeouts of a few hundred milliseconds are common, and because a needless hold costs less than a partial trace.

### Peers that never send a span, and consumers that use links

One failing trace in twenty of the shop times out on the bank. Another one in twenty queues a job whose consumer starts a
new trace, with a link back. From within the trace, neither can be told from a span that is still to come.

| | Shop: whole | Held to the limit | Wait p95 |
|---|---|---|---|
| **The bank is named, and links are found in all traces** | **99.92%** | **0.24%** | **6.4 s** |
| The bank is not named | 99.92% | 5.10% | 55.5 s |
| Links are found only within the trace | 99.92% | 5.10% | 55.5 s |
| The same, but a consumer is awaited for 30 s at most | 99.92% | 0.24% | 30.0 s |
| The same, for 10 s at most | 99.82% | 0.24% | 10.0 s |
| The same, with no such bound, but the queue is named as silent | 99.92% | 0.24% | 6.4 s |

A shorter bound for consumers still misses the 8 s, and gives up on slow queues. So the rule takes the set of spans that
consumers link to, and also accepts a queue as a silent peer. **To meet the target without the user's help, the engine
must find a consumer span by the trace that it links to**, and not only by its own.

So the index has a further entry for each other trace that a span links to: 12 bytes each, and 8 for the span. It does this
for every span with links, because a consumer may be marked only by an attribute, and reading those would slow all spans
down. A search returns such a span once, however many of its links match. Returning it for each link would have been simpler,
but one large span with many links could then fill every reply. The time to index a span, from
`cargo run --release -p etg-core --example index_speed FORMAT FILE` on 100,000 generated spans:

| | Protobuf, before | After | JSON, before | After |
|---|---|---|---|---|
| No span has links | 80 ns | 80 ns | 926 ns | 937 ns |
| 3.9% of the spans have links | 80 ns | 86 ns | 925 ns | 995 ns |

### The default reach

| Reach | Shop: whole | Trial: whole | Wait p95 in the model | With the engine's 0.5 s |
|---|---|---|---|---|
| 0 s (open ends alone) | 39.05% | 45.96% | 3.0 s | 3.5 s |
| 4 s | 97.51% | 96.42% | 4.4 s | 4.9 s |
| 5 s | 99.87% | 99.20% | 5.6 s | 6.1 s |
| 5.5 s | 99.89% | 99.25% | 6.0 s | 6.5 s |
| **6 s** | **99.92%** | **99.31%** | **6.4 s** | **6.9 s** |
| 6.5 s | 99.97% | 99.57% | 7.2 s | 7.7 s |
| 7 s | 99.97% | 99.68% | 7.6 s | 8.1 s |

Everything from 5 s to 6.5 s meets the targets. At 5 s that is partly luck: cuts round it up to 5.2 s, and in the trial a
span arrived as much as 5.4 s after its end. **6 s** leaves a second for the way from the SDK to the streams, and a second
for an engine under load. At 6.5 s the engine would have 0.3 s to spare. A cut every 0.2 s or every 1 s changes the share
of whole traces by less than 0.05 points, and the 95th percentile to 6.2 s or 7.0 s.

## What the rule cannot see

- **Work that no span announces.** All 6 partial traces of the shop were background threads. Every other kind was 100% whole.
- **An exporter that lags by more than the reach.** In the demo, 3.7% of failing traces are partial, with the hold as
  without it. In most, the proxy's spans came some 20 s before those of the service behind it, or 90 s and more after. What had
  arrived looked like an answered call to a third party, or like an entry span with a caller from outside.
- **A second consumer of one message**, and a callee whose caller timed out on HTTP in under 100 ms.

These remain late records.

## Wrong guesses

- Awaiting every unanswered call looks perfect in the column "whole". It is only holding a third of all traces for a
  minute, which happens to include those with background work.
- "A producer span with a child has been consumed" fails on real instrumentation. Celery's producer span had eight
  children before any consumer ran: the SQL statements that put the job into its queue. Only an entry span counts.
- The shop's background threads first ran for at most 4 s. They then always caught their process's next batch, and the
  rule scored 100.00%, which hid its blind spot. They now run for up to 6 s.
