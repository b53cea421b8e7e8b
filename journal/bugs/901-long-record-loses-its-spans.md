# 901. A record of over 16 MiB loses its spans

**Status:** fixed, except for a single span of that size

**How it showed.** A Collector's full batch of 8,192 spans with 2 kB each is one record of 17 MB. Since [504](504-skipped-record-marks-nothing.md) it marked the traces near it. But its spans were in no output, and a trace whose only error was there was missing.

**Cause.** Every buffer is sized for one record.

**Fix.** Such a record is [read in pieces](../unusable-input.md#long-records), up to 1 GiB and the 300,000 spans that any record may have.

A Kafka record of that size was at first still skipped. Now it is copied to a temporary file, and read in the same pieces (`source/src/long_records/spill.rs`). That costs up to four fetches of it.
A collector of an earlier release cannot read such a block again, so this applies from version 14 on ([NS5](ns5-long-record-halts-a-rollback.md)).

**Not covered.** A single span of over 16 MiB, a record beyond those limits, and a long line that shares its Kafka record are still skipped, named in the status, and mark the traces near them.
No fix for such a span was built. On paper, every buffer from the collector to the exporter holds a span whole, and the smallest budget has room for one of 16 MiB. To cut its values short would change the user's data. The check 901 shows this.

**Tests.** `program`: `otlp::a_record_of_over_16_mib_loses_no_span_and_takes_one_position` and the one after it, and `kafka::reading::a_record_of_over_16_mib_that_has_many_spans_loses_none`.
