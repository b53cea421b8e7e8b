# 901. A record of over 16 MiB loses its spans

**Status:** fixed

**How it showed.** A Collector's full batch of 8,192 spans with 2 kB each is one record of 17 MB. Since [504](504-skipped-record-marks-nothing.md) it marked the traces near it. But its spans were in no output, and a trace whose only error was there was missing.

**Cause.** Every buffer is sized for one record.

**Fix.** Such a record is [read in pieces](../unusable-input.md#long-records), up to 1 GiB and the 300,000 spans that any record may have.

A Kafka record of that size was at first still skipped. Now it is copied to a temporary file, and read in the same pieces (`source/src/long_records/spill.rs`). That costs up to four fetches of it.

**A single span of that size** still cost its whole record, with the errors of all other spans in it. Every buffer from the collector to the exporter holds a span whole, and the smallest budget has room for one of 16 MiB.
So a piece that is too long is now read through a filter that cuts its values (`otlp/src/shorten`), as an SDK's limits would. The mildest of four limits that leaves 8 MiB is taken. An entry of the index marks each trace in that piece.
Names and keys were at first not cut, as groups, metrics and rules go by them. That lost the whole record for one such span, so they now keep at least 4 KiB, and a fifth limit drops attributes. The filter runs again for each pull, which keeps no copy in memory.

A long line that shares its Kafka record is now copied by itself, and the block before it ends within that record.

**Many spans.** To make several blocks of one record would give it several positions, which breaks a reach in lines for good. So the limit was tried at a million spans, with nodes of 64 MiB on a busy machine:

| The record | Time | The collector's peak |
|---|---|---|
| 1,000 errors | 1 s | 36 MiB |
| 250,000 errors | 8 s, or 29 s with a reach in time | 48 MiB |
| All in one failing trace | 54 s | 60 MiB |
| All errors | It never ended: their list of 25 MB fits no message | 78 MiB |

A long record may now have a million spans, and a new block 300,000 errors. Indexing it again has no limit on errors, as the rules may have changed.

**Beyond those limits.** With a reach in time, positions bear on nothing but the order of ties. So there a record now makes a block for each 100,000 spans or so, and a cursor says how many of its pieces were read.
Each block finds the pieces anew, which takes one scan of the record. A record of under 16 MiB with over 300,000 tiny spans was skipped too, and now takes the way of the long ones.

**Under a reach in lines** such a record was at first still skipped. Its further positions shift its stream against the others for good, which would give partial traces without a mark.
But that shift is known exactly. Plans now count each stream's surplus of positions, and the planner lengthens the reach by the greatest (`Distance::in_positions`).
No window has to read back further than the last did, since a new surplus lies over a reach beyond all that is owned.

| Option | Why not, on paper |
|---|---|
| Halt with a message | Nothing but a new store would end the halt |
| Mark all later traces, as after a gap | One batch would mark the store for life |
| Let several blocks share a position | Plans, the window rule and slices all take a position to lie in one block |

**Cost.** Each such record lengthens the reach for good, by a line for each 100,000 spans. A stream that has nothing else should have a reach in time.

**Not covered.** A record of over 1 GiB is skipped, named in the status, and marks the traces near it.

**Tests.** The planner's `a_reach_in_lines_allows_for_records_that_take_several_positions`. `program`: `otlp::a_record_of_over_16_mib_loses_no_span_and_takes_one_position` and the one after it, and `kafka::reading::a_record_of_over_16_mib_that_has_many_spans_loses_none`, `giant_spans`, `kafka::reading::a_long_line_is_read_between_others_of_its_record`, `shorten` in `etg-otlp`, and the check 901.
