# Exporters on several threads and in several processes

**Problem.** A burst at 2M spans/s outputs 385,000 spans a second, and the OTLP exporter sent 60,000 to 90,000 ([bug 77](bugs/77-readers-fall-behind.md)). One thread decompressed a page, expanded each span with its resource,
parsed that again, copied it three times into a request, and then waited for the answer. At 30 ms and 2 MB a request, the wait alone allows 58,000 spans a second.

## Within a process

| Option | Judgement, on paper unless a figure is given |
|---|---|
| Many fixed shares, each a whole exporter on a thread | The least code. But each share polls the plans and saves a checkpoint, which is $26 a month for each in the smallest cluster |
| A thread for each part | Checkpoints need no arithmetic. But parts are large in a backlog, just when speed matters, and then only one is worked on |
| **A thread for each page, and one for each batch** | Chosen. A trace that a page's end divides is joined in order, and spans share their resources until they are encoded, in one copy |
| Grouping a request's spans by resource | It would save about half of the bytes, but spans would no longer be in order of start time |

Requests in flight grow by one with each acceptance, up to 32, and fall to one after any other answer. Answers are dealt with in the order of the output, so the checkpoint, the halving and the backlog are as they were.
A failure of a request that was sent before an earlier one failed is not counted, or 32 copies of one `Retry-After` would be waited for in turn. Kafka's transactions take batches for 300 ms in a burst.

## Among processes

| Question | Choice | The other way |
|---|---|---|
| What is a share? | A range of trace keys. A part that two shares overlap is read by both | Parts in turn would read nothing twice, but a late record could overtake its trace in Kafka |
| How many? | `--shares`, a power of two that only rises | Following the number of processes would give up the order of a topic whenever a standby starts |
| How does the number change? | A half begins where its parent stopped. In Kafka, the parent's last transaction says so, which fences whoever still runs it | A mark in the store alone repeats traces once the store is put back from a backup |
| Who runs which? | Each process works that out from heartbeats in the store | Leases would need a clock, and nothing but effort depends on the answer |

A share that retention was told to pass cannot count its loss, as plans count only the whole output.

## Shares of a Kafka topic

An independent check found that shares put records between the fragments of another share's trace ([bug 871](bugs/871-shares-interleave-pieces.md)).

| Option | Judgement |
|---|---|
| Tell consumers to join by key | Tried first. It breaks a released promise |
| Partition by the store's key | Consumers could no longer compute a trace's partition |
| A lock for large traces, or a retry if their offsets have gaps | A lock does not hold while a process is paused, and a retry may never succeed under load |
| **Each partition belongs to one share** | Chosen. Every share decompresses all output, but encodes and compresses only its own |
| Divide the store's keys, and let pieces interleave | Built as `--interleave`. Each share reads only its own parts, and a trace keeps its partition. It is off by default because of that released promise |

## Measured

One run of `etg-lab bench target-burst --rate 1000000 --seconds 25 --readers store,backend --latency constant`, in the tests' build on a very busy machine: the backend had all 208,413 traces, the last 0.14 s after the store's reader.
The exporter took 186 MB. The steps were not timed apart, and Kafka was not timed.

In six runs of that burst for 20 s, in release builds on a quiet machine and the long-tailed bucket, the backend's median wait was 0.1 to 0.3 s above the store's, and its longest 0.1 to 1.0 s above.
Over the whole run, the exporter took about 8 µs for each span that it sent.

**CPU.** In a profile, the allocator and the waking and switching of threads took over 40%. The process has one heap, and each trace made about ten allocations, most of which another thread freed. Now traces share a buffer of 1 MB, and gRPC sends a request without copying it.
These figures are for a finished store of 1.95M spans from `real-burst`, in the tests' builds, alternately, with about seven runnable threads for each core. So only their ratios mean much. The two changes were not timed apart.

| CPU, in µs a span | Before | After |
|---|---|---|
| gRPC | 8.6, 9.4, 11.3 | 5.7, 7.0, 7.0 |
| gRPC with gzip, now at its fastest level | 21.3 | 10.5 |
| Kafka, one broker with 16 partitions, lz4 | 10.8, 15.6, 15.2 | 7.3, 8.6, 8.5 |
| The same in four shares, which now each read everything | 21.3 | 23.9 |

What is left for gRPC is flat: zstd 17%, allocations 17%, the socket 15% and copies 12%. A span takes 1,420 bytes in a request, most of them for its resource, so grouping by resource is the next large step.

`etg cat --format otlp-json` took 24 µs of CPU for a generated span, and now takes 9, with the same bytes for a million spans. The converter allocated a list for each message and formatted each key.
It now keeps one stack of fields, and writes a string attribute directly. A large page is decompressed by four threads, which takes that work off the thread that prints.

**An hour without a backend.** `etg up --forward-to` with its default retention of 500 MB took 6,000 spans a second, with 30% of traces failing. Its store grew to 1.2 GB, and the status named the exporter.
Three minutes after the backend had started, that had the IDs of all 6,248,866 spans that were output. This was one run, on the first build with the new exporter.

**A mistake.** The first version dropped the spans of a trace that a page's end divided. Four tests failed on that.

## What a span costs

The aim is 0.5 floors in `target-incident`, which is 2.0 µs for each span that is sent. **It is not met.** With pages as they are stored, the roofline is about 1.7 µs: 1.0 for zstd, 0.15 for one copy, 0.45 for the socket and 0.1 for fetching and checking.
A profile of a finished store with 1.16M spans had a quarter of the time in fresh pages, 23% in zstd, 11% in copies and 5% in the allocator. These are three alternating runs of the tests' builds, on a machine with five runnable threads for each core.

| | Before | After |
|---|---|---|
| CPU of gRPC, in µs a span | 4.7, 4.4, 4.6 | 3.7, 3.6, 3.7 |
| Bytes a span | 1,371 | 1,091 |
| Page faults | 377,000 to 443,000 | 103,000 to 135,000 |
| Peak memory | 213 MB | 298 MB |
| CPU of `etg cat --format lines`, in µs a span | 12.4, 12.7, 12.3 | 7.8, 7.8, 8.0 |

| Change | What it gained by itself |
|---|---|
| A request's spans are grouped by resource, and usual resources take no allocation | A fifth of the bytes, and no CPU that one run could show. We had guessed half. But thousands of pods send, so few spans of a request share a resource |
| The exporter keeps freed buffers up to 288 MiB, and not 192 | The rest. In a burst it had outgrown that limit, and mapped each buffer anew |
| A line is written from the encoded span | All of the gain of `etg cat`. The output of that store has the same digest |

To go further, a page's spans must not be copied twice, into a buffer and then into a request, which would save about a fifth. Only pages that are requests already, and are sent unopened, get below the roofline. That needs another format, and a backend that takes zstd.

**Kafka is bound by its one connection to each broker.** The client's thread for that took 3.7 µs a span, of which LZ4 was 3.1. A warm broker took 2.3 to 3.6, and serves one request of a connection at a time. So one producer cannot give one broker much over 300,000 such spans a second.
Snappy and zstd at level 1 took no less CPU, and without compression the topic was 4.5 times as large. Only a further producer lifts both bounds, and that is a share: `--shares 2` took 8.4 µs a span against 6.3. The machine was too busy to time any of them.

## Each reader's rate

A burst of 1 in 5 at 2M spans/s needs 385,000 spans a second. These are single runs on a finished store of 3.8M spans from `real-burst`, with a backend of 30 ms and one broker.
The machine had one to four runnable threads for each core, so the rates are lower bounds.

| Reader | Spans a second | CPU, in µs a span |
|---|---|---|
| `etg cat` at 7b795f7b: `items`; `otlp-json`; `parquet` | 561,000; 344,000; 398,000 | 3.7; 11.9; 21.9 |
| The same: `tree`; `lines` | 261,000; 244,000 | 15.9; 21.4 |
| gRPC with one heap, in two runs of the tests' build | 408,000; 411,000 | 7.3; 7.7 |
| The same with four heaps, alternately, as it is now | 558,000; 619,000 | 6.0; 6.3 |
| Kafka | 290,000 | 7.5 |
| Kafka in four shares; the same with `--interleave` | 190,000; 235,000 | 23.2; 17.2 |

No thread of `etg cat` took over 1.1 µs a span, so it needs free cores. A line is now written without allocating for each tag, which was not timed.
**Kafka misses the rate with one broker.** The client compresses on one thread for each broker, which took 2.8 µs a span and so allows 360,000 a second. Four shares were slower still, probably because the broker was starved.
Grouping a record's spans by resource would halve the bytes, but their order by start time is promised.
