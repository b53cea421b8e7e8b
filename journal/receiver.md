# The OTLP receiver

## The problem

Real spans could reach `etg` only through a Collector and Kafka. A receiver removes both, but it is the first node that takes
bytes from strangers and makes a promise about them. It must never acknowledge a request that a collector cannot read later,
because one such request in the log would hold up all output. And it must keep to its memory budget whatever its clients do.

## One server for gRPC and HTTP

The receiver uses hyper directly, and handles gRPC's five-byte prefix and its trailers itself. tonic's server was not an option:
it decompresses each message before a handler sees it, into a buffer that no shared budget covers, whereas the log wants the
compressed bytes. tonic still encodes the status and its `RetryInfo`.

Pushing back always uses 503 and `UNAVAILABLE`. The specification also allows 429 and `RESOURCE_EXHAUSTED`, but the latter is
retried only if the client looks at `RetryInfo`, and nothing is gained by the distinction. Other signals get an empty success,
since a partial success or an error is logged by the sender on every export.

## Validating with the collectors' decoders

The first draft used libdeflate, for its speed. It was dropped before it was measured, for two reasons. Its Rust binding decodes
only the first member of a gzip body, without saying where that ended. And collectors decompress in pieces, with another library,
so any stream on which the two libraries disagree could be acknowledged and then be unreadable. The receiver now uses the same
streaming decoders as the collectors. For the same reason, a zstd body is compressed anew if it is larger than its own window or
than 4 MiB.

A wrong guess: selecting zlib-rs in `flate2` without default features also turned off SIMD. A profile showed 12% of the time in a
scalar CRC. With the feature `runtime_detection` the CRC takes 3%.

## CPU for each span

These are the receiver process's user and system time, for protobuf in gzip over HTTP/1.1, with the log in a folder. The spans are
generated, and have 600 bytes each. It was a release build on 32 cores with a load average of 70 to 100 from other work, so the
figures are upper bounds.

| Requests | Bytes a span, compressed | Without SIMD | With SIMD |
|---|---|---|---|
| `etg generate` at 300,000 spans/s, gzip level 1 | 99 | 1,902 ns (while profiled) | 1,225 and 1,251 ns |
| 12 senders of 300 kB batches, gzip level 6 | 79 | 1,344 and 1,408 ns | 1,026 and 1,172 ns (while profiled) |

In the second row, inflating takes 53% of the time, the kernel's work for the log 17%, the kernel's work for the sockets and the
main thread 10%, and the walk of the spans 8%. The receiver's memory stayed under 23 MB. The mean time from a complete request
to its being durable was 7 to 19 ms. To repeat the first row, divide `process_cpu_seconds_total` by
`etg_receiver_accepted_spans_total` after:

    etg init --store store --request-log
    etg receiver --store store &
    etg generate http://127.0.0.1:4318 --format otlp-proto --live --rate 300000 --seconds 8

**This misses the target of 900 ns a span for all nodes together.** Each request is also inflated a second time, by a collector.
The next step would be to index a request in the receiver, while it is decompressed anyway.

## Memory

| Option for request bodies | Why not, or why |
|---|---|
| Reserve the announced length, and wait for it | A client could hold 16 MiB by sending only headers |
| Charge bytes as they arrive, and wait for room | Uploads that each hold a part of the pool can deadlock |
| Charge bytes as they arrive, and evict slow uploads or refuse | Chosen. Nothing waits, and a slow sender loses its memory to the next request |

The hardest trial ran against `--memory 64MiB`, which is 65,536 kB, with TLS. 600 HTTP/2 connections stalled in every stream with
7 kB of headers, and reconnected when they were closed. Meanwhile 3 connections sent gzip that expands to 16 MB, and 30 sent
requests of 900 kB.

| Version | Build | Peak |
|---|---|---|
| 32 streams for each connection | Debug | 73,632 kB |
| 16 streams, and freed pages are returned while the pool is busy | Debug | 53,344 kB |
| Uploads that make progress also keep their connections | Debug | 64,248 kB |
| The same | Release | 61,544 kB |

The second version looked better than it was: in it, the 30 senders of 900 kB got no answer at all. Their connections were closed
after the grace of 250 ms, in the middle of their first upload. Counting every 32 KiB as activity fixed that, and about 100 of their
requests were then accepted in 9 s. The margin at the smallest budget is only 6%. The program's own pages take 16 MB of it.

## Checks

- **Real senders**, by hand. The Python SDK 1.45 (gRPC and HTTP) and the Node SDK (gRPC, and HTTP in protobuf and in JSON) sent
  1,000 spans in each run, in plain text and over TLS with a token. So did the Collector's exporters 0.139, in gzip and zstd. None
  logged an error about the receiver, although the SDKs also sent metrics and logs. The Collector sent the same spans through six
  exporters, one of them in JSON, and each span came out twice. The likely cause is that spans are compared by their bytes,
  which the conversion from JSON need not reproduce.
- **Fuzzing.** `crates/receive/src/fuzz.rs` damages requests before and after compression, and makes bombs of them. It then reads
  the log as a collector does, and requires exactly the spans that were acknowledged. About 300,000 requests found nothing. It is
  not guided by coverage. To repeat it: `PROPTEST_CASES=30000 cargo test -p etg-receive fuzz`.

## The nodes' own certificates

tonic fixes its certificates when a server or a channel is made. So on a change, a new server takes over the listening socket while
the old connections go on. A client makes a new channel only after a call has failed. Making it at once would break working
connections during the time in which only some nodes have the new files.
