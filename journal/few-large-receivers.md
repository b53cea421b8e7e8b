# Few, large receivers

## The problem

Each receiver costs requests, and every cut waits for the slowest. But one had a single thread, and a single write in flight on a connection that moves 90 MB/s. Either limited it to about a million spans a second.
A Collector's full batch of 5 MB was inflated up to 4 MiB, inflated again by a slower decoder into fresh pages, and walked twice. In zstd it was also compressed anew.

## Several writes in flight

| Option | Verdict |
|---|---|
| Write segment N+1 before N is known to exist | Not built. A crash would leave a hole that readers could not tell from a loss, and acknowledgements would still go in order |
| A multipart upload | Not built. It takes three round trips in a row |
| Several slots for a receiver | Not built. Blocks and plans grow with the slots |
| **Upload the bodies first, and give the segment its number afterwards** | Chosen. No invariant changes, and a slow upload is overtaken. It costs one more request, so it is done only while the writer is busy |

A slow write of a segment itself still holds up the next, until its hedge succeeds. The last few uploads of a slot stay until that slot has had up to 15 more segments.

## The interval

Under a light load, writes are 600 ms apart. That is about the most that leaves time to refuse a request within 2 s. It took four limits, of which the simulator found the last three.

- A sender that has one request in flight is limited by the interval, so one that follows its acknowledgement at once gets 250 ms.
- A rest saves up for a few short intervals.
- A log of a small `--log-size` filled up, as its segments were trimmed later.
- With 100 ms for each request, a lost leader made a trace wait 10.1 s. So a slow bucket keeps 250 ms.

**It gains little in `target-small`.** Three receivers still write 9 segments a second, where 250 ms would allow 12 and 600 ms 5. That was due to [notices](calls-for-news.md#idle-and-small-clusters), and they now write 6. The log cost $175 a month there before busy receivers went back to two reports a second, which adds about $65, against an aim of $75.

## Threads

| Option | Verdict |
|---|---|
| A runtime with several threads | Not built. All that detects an overload watches one thread's queue |
| **Workers that decompress and index, without a queue** | Chosen. If none is idle, the main thread does the work, so an overload still shows there |

A worker takes 24 MiB from the memory for bodies. A receiver of 512 MB has two, and one of 64 MiB none. The highest rate of one receiver was not measured.

## Full batches

Requests of up to 8 MiB, or 2 MiB compressed, are decompressed in one step, and the segment records that. The buffer is kept. The indexing walk gives up after 100,000 items, and only then is a record counted first.

In `target-sale --rate 600000`, run beside 8895fbfb on an overloaded machine, the receivers took 941 ns a span in place of 1,417, or 2.1 floors in place of 3.7. That is one run, and includes the [saved requests](calls-for-news.md).
The changes were not measured apart.

## Encodings

One receiver on a folder in memory took the same request again and again from `curl`. These are nanoseconds of CPU time for a span, with the kernel's, of 1089c6f6 in the `dev` profile. The machine was overloaded, so differences below a third are noise.

| Batches of 8,283 spans | HTTP | With TLS | gRPC | With TLS |
|---|---|---|---|---|
| gzip | 1,410 | 1,410 | 1,610 | 1,560 |
| zstd | 1,560 | 1,610 | 1,860 | 2,110 |
| Uncompressed, which the receiver compresses | 2,920 | 3,020 | 3,620 | 4,780 |
| JSON in gzip | 14,290 | 14,090 | | |

JSON was the worst. A fifth of its time went into comparing each key with the snake case of other fields, and more into moving messages and checking ASCII as UTF-8. Without those, batches of 1,605 spans took 9,600 and 11,200 ns
in place of 16,600 and 14,400. No function now has more than 15%.

## A Collector's ten requests

A Collector that is blocked delivers ten requests for each acknowledgement's time. Writing early for four large requests ([920](bugs/920-slow-acknowledgements-throttle-a-collector.md)) was not enough. One without a `batch`
processor stayed at 33 requests a second. And where a write takes over 100 ms, the ten fell into two halves, each of which waited for the other's write. So requests of any size now count, and after answering a blocked sender the writer
waits up to 50 ms for its next ones. A real Collector at 50 requests a second then had a longest wait of 8.7 s, where it had grown beyond 70 s within a minute.

Beginning the next write before the last has passed its check would save another 50 ms. It was not built, as a segment that went astray would leave a hole.

## The replay of HTTP/2 stays

With the library alone, a receiver of 512 MB keeps about 10,000 idle gRPC connections without TLS, and closes the rest. With the replay, 15,000 take 120 MB, or 425 MB with TLS ([measurements](idle-connections.md)).
A request that meets a connection which was closed for room counts as a refusal, and delays all traces. So users whose SDKs send directly would need more receivers for their connections alone.
