# OTLP, walked in place

**The problem.** Of 200 spans, 199 are never output. Decoding an OTLP span into generated types allocates for every key
and value, and drops the unknown fields that the output must keep.

## What we do

A walk reads a span's trace ID, start time, status and the attributes that rules name. The index keeps a fingerprint and a
range for each span (12 bytes), and the ranges of the other fields of each request, resource and scope. A pull copies
ranges into an **item**: a request with one span, in the input's encoding. So the same walk reads an item's sort key, and
parts are framed like streams.

| Indexing alone, one core | Bytes a span | General walk | With shortcuts for the usual field order |
|---|---|---|---|
| Lines, for scale | 269 | 45 ns | 44 ns |
| Protobuf | 359 | 118 ns | 87 ns |
| JSON | 827 | 1,308 ns | 795 ns |

Generated traffic, 500 spans a record; `cargo run --release -p etg-core --example index_speed`. The machine was
overloaded (load 74 on 32 cores), so trust the ratios more than the times. The reference, which decodes everything twice,
took 4.4 µs a protobuf span and 48 µs a JSON span.

## Choices

- **A pull resumes at a byte, not at a span.** One span may have 16 MiB, and a reply 2. Counting the bytes received at a
  position covers both a record of many spans and a span of many replies.
- **Ties within a record need no key.** A pull delivers them in order, and the sort is stable.
- **Our own JSON reader**, of 270 lines. We need the offset of every member, and must not lose a record to a byte that is
  not UTF-8; `serde_json` offers neither. The reference uses `serde_json`, and the fuzz target compares the two.
- **A table for converting**, not the generated types' serde, which reads no enums by name and writes NaN as `null`. A
  span is stored without being validated, so a conversion that could fail would block an exporter for good.
- **Windows are sized in spans**, from the mean record so far. Sized in positions they would be 500 times too large.

## Wrong guesses

- That 12 bytes a span makes any record's index small. Two records of 280,000 failing spans took a collector to 70 MB of
  its 64 MiB. Large records are now counted first and allocated once, and one that needs over 16 MiB of index is refused.
- That a window has at most one error span a position. It decided the number of shards.

## Not done

Requests compressed by the Collector's `file` exporter are not read. The simulation runs on lines only. An index was not
tried against walking the record again at each pull.
