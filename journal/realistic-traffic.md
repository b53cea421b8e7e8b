# Realistic traffic

## The problem

The generator made its OTLP by converting its text lines. Every call was one span with a descriptive name, every request had exactly
500 spans from some 200 services, a resource had four attributes, and all streams were equally long. Tests and benchmarks passed on
that, while a trial with real SDKs found defects that such spans cannot show:

- Real spans are exported up to 5 s after they end, and the callee of a timeout runs on. Between 14 and 23% of failing traces were partial.
- Real resources take up to 1,400 bytes. Repeated for each span, they made the export four times as large as the input.
- Real client spans are all named `GET`, so the page put unrelated failures in one group.
- Requests that were sent twice gave traces with duplicate spans.

The generator also had to keep what makes it useful: the same bytes for the same seed, any stream alone on any machine, 2M spans/s
live, and a reach that holds, so that every run has exactly one right answer.

## Before and after

The two real captures are `astronomy-oteltraces.zst` from the project `splunk/stef`, which records the OpenTelemetry demo behind a
Collector, and our own shop of five Node and Python services, recorded straight from their SDKs. Each request is compressed on its own.

| | Before | After, reach in records | After, reach in time | OpenTelemetry demo | Our shop |
|---|---|---|---|---|---|
| Bytes per span | 363 | 603 | 602 | 613 | 328 |
| The same in gzip | 76 | 80 | 82 | 78 | 48 |
| The same in zstd | 73 | 70 | 73 | 65 | 44 |
| Bytes of a span alone, median | 278 | 506 | 506 | 450 | 209 |
| Bytes of a span alone, p99 | 294 | 3,593 | 3,596 | 3,858 | 5,153 |
| Attributes of a span, mean | 7.4 | 10.5 | 10.5 | 9.8 | 5.1 |
| Spans with events | 0% | 19% | 19% | 16% | 2% |
| Spans with links | 0% | 4% | 4% | 0% | 0% |
| Spans in a request, mean | 500 | 455 | 197 | 138 | 178 |
| Spans in a request, p99 | 500 | 1,706 | 512 | 2,641 | 337 |
| Spans under one resource, mean | 2.5 | 181 | 197 | 9.3 | 178 |
| Bytes of a resource, median | 128 | 1,153 | 1,153 | 87 | 237 |
| Bytes of a resource, maximum | 133 | 1,316 | 1,316 | 939 | 733 |
| Scopes under one resource, mean | 1.0 | 4.9 | 5.0 | 1.1 | 3.1 |
| Spans in a trace, mean | 19.8 | 18.6 | 18.8 | 4.9 | 18.6 |
| Spans in a trace, p99 | 169 | 167 | 168 | 30 | 21 |
| Services with spans | 400 | 320 | 320 | 11 | 5 |
| Spans from the busiest tenth of the services | 49% | 51% | 50% | 40% | 32% |
| Busiest stream over quietest | 1.0 | 3.1 | 3.0 | one stream | one stream |

```sh
etg generate by-records --format otlp-proto    # "Before" is the same command at commit 04489a2
etg generate by-time --format otlp-proto --rate 100000 --seconds 15 --reach-time 5s
crates/traffic/scripts/describe_otlp.py by-time/*.log
```

Span sizes follow the demo, which is the heavier capture, and batches follow the shop, where no Collector regrouped them. Three things are
assumptions that neither capture supports. Resources are those of Kubernetes pods, and both captures ran without Kubernetes. The skew
of 3 between streams is a guess, and can be set. One consumer service in six starts a new trace with only a link to its producer, which
the semantic conventions allow. About 4% of failing traces therefore have a producer span whose consumer never appears in them.

## The options

**Richer spans on the old layout.** Text lines are placed by shuffling whole traces within tiles of the grid of streams and positions.
Keeping that, and only changing the bytes of each span, was the least work. But a record would still hold one or two spans from each of
200 services. With a resource of 1,100 bytes for every 2.5 spans, that adds 440 bytes to each span, and nothing would arrive in the order
in which SDKs send. It was rejected on paper.

**Replaying a capture with new IDs.** The shapes would be real, but there are only 11 services and 13,000 traces, the share of failures
and the reach could not be set, and the project would depend on a file from elsewhere. It was rejected on paper.

**Simulating the SDKs** was chosen. Each instance of a service queues its spans as they end, and exports when it has 512 or its timer
fires. The number of instances grows with the rate, so that batches keep their size. That left two questions.

*How can the reach hold?* An SDK's schedule of 5 s alone uses up a reach of 5 s. So the schedule and the length of requests shrink
where the reach is too short for them, and each span has a deadline, one reach after its request began, that forces an early export.
Only timeouts meet that deadline. They make some failing traces span exactly the whole reach, which a test checks. With a reach in time,
the generator uses 90% of it, and leaves the rest for the delays of a live feed. `--overrunning` lifts the deadline for a share of traces.

*How can streams be uneven?* If one stream gains records faster than another, their positions drift apart, and no reach in records
holds for long. So with that kind of reach, each stream merges the exports of a fixed interval into one record, as a Collector's batch
processor would, and only the records' sizes differ. With a reach in time, each export is a record.

## Speed

Constant attributes are encoded once, and no text line is made and parsed on the way. So the larger spans cost less than before.
These are single live runs of 20M spans at 2M spans/s into `/dev/null`, on a busy machine. "Before" is a release build, and "after" the
optimized development build.

| | CPU-s, protobuf | CPU-s, JSON | Peak memory, protobuf |
|---|---|---|---|
| Before | 48.0 | 51.3 | 45 MB |
| After, reach in records | 21.2 | 27.2 | 108 MB |
| After, reach of 5 s | 25.9 | 34.7 | 200 MB |

```sh
mkdir null && for i in $(seq -w 000 015); do ln -s /dev/null null/stream-$i.log; done
time etg generate null --format otlp-proto --live --seconds 10 --reach-time 5s
```

Text lines are unchanged, byte for byte. A test holds them against hashes taken at commit 04489a2.

## Wrong guesses and limits

- The first version had the demo's median span, 450 bytes, and yet a mean of only 462 bytes. The demo's mean comes from a tail of stack
  traces and events. Long SQL statements and handled exceptions on 2.5% of spans, with two more attributes, closed the gap.
- OTLP figures from before this change are not comparable with later ones: a span is 1.7 times as large.
- The streams start empty and drain at the end, so the first and last reach of a run have less than the full rate.
- A request that is sent again goes to the same stream. No process crashes, and no consumer handles a batch of messages in one span.
- In a burst the failing queries belong to many services, whereas in text lines they are all in `payments-db`. Databases send no spans.
