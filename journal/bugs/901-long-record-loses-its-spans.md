# 901. A record of over 16 MiB loses its spans

**Status:** fixed, except for a record of over a million spans or 300,000 errors

**How it showed.** A Collector's full batch of 8,192 spans with 2 kB each is one record of 17 MB. Since [504](504-skipped-record-marks-nothing.md) it marked the traces near it. But its spans were in no output, and a trace whose only error was there was missing.

**Cause.** Every buffer is sized for one record.

**Fix.** Such a record is [read in pieces](../unusable-input.md#long-records), up to 1 GiB and the 300,000 spans that any record may have.

A Kafka record of that size was at first still skipped. Now it is copied to a temporary file, and read in the same pieces (`source/src/long_records/spill.rs`). That costs up to four fetches of it.

**A single span of that size** still cost its whole record, with the errors of all other spans in it. Every buffer from the collector to the exporter holds a span whole, and the smallest budget has room for one of 16 MiB.
So a piece that is too long is now read through a filter that cuts its values (`otlp/src/shorten`), as an SDK's limits would. The mildest of four limits that leaves 8 MiB is taken. An entry of the index marks each trace in that piece.
Names and keys are not cut, as groups, metrics and rules go by them. The filter runs again for each pull, which keeps no copy in memory.

A long line that shares its Kafka record is now copied by itself, and the block before it ends within that record.

**Many spans.** To make several blocks of one record would give it several positions, which breaks a reach in lines for good. So the limit was tried at a million spans, with nodes of 64 MiB on a busy machine:

| The record | Time | The collector's peak |
|---|---|---|
| 1,000 errors | 1 s | 36 MiB |
| 250,000 errors | 8 s, or 29 s with a reach in time | 48 MiB |
| All in one failing trace | 54 s | 60 MiB |
| All errors | It never ended: their list of 25 MB fits no message | 78 MiB |

A long record may now have a million spans, and a new block 300,000 errors. Indexing it again has no limit on errors, as the rules may have changed.

**Not covered.** A record beyond those limits or of over 1 GiB, or with a name of megabytes, is still skipped, named in the status, and marks the traces near it.

**Tests.** `program`: `otlp::a_record_of_over_16_mib_loses_no_span_and_takes_one_position` and the one after it, and `kafka::reading::a_record_of_over_16_mib_that_has_many_spans_loses_none`, `giant_spans`, `kafka::reading::a_long_line_is_read_between_others_of_its_record`, `shorten` in `etg-otlp`, and the check 901.
