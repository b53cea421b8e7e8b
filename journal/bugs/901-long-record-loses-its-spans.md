# 901. A record of over 16 MiB in a file loses its spans

**Status:** fixed

**How it showed.** A Collector's full batch of 8,192 spans with 2 kB each is one record of 17 MB. Since [504](504-skipped-record-marks-nothing.md) it marked the traces near it. But its spans were in no output, and a trace whose only error was there was missing.

**Cause.** Every buffer is sized for one record.

**Fix.** Such a record is [read in pieces](../unusable-input.md#long-records), up to 1 GiB and the 300,000 spans that any record may have.

**Not covered.** A single span of over 16 MiB, a record beyond those limits, and a Kafka record of over 16 MiB are still skipped, named in the status, and mark the traces near them.

**Tests.** `program`: `otlp::a_record_of_over_16_mib_loses_no_span_and_takes_one_position` and the one after it.
