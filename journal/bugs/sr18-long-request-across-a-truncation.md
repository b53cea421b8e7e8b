# SR18. A long request that a truncation had cut was called complete

**Status:** fixed

**Found by** an independent check of files and Kafka as input.

**How it showed.** Twenty requests of 25 s lost their first spans between the two steps of a `copytruncate`. All came out without a mark.

**Cause.** A truncation marked only the traces whose error was within a reach of it.

**Fix.** It also marks a trace that has lasted, from its first start to its last end, for as long as the truncation is ago (`assembler/src/table/nearness.rs`). That goes for lines too, and for files that were deleted or compressed unread.
The spans' clocks are compared only with each other. Beyond the lookback, `began_before_lookback` applies as before.

**Cost.** A trace whose hosts' clocks differ seems longer, and may be marked needlessly within a lookback of a truncation.

**Test.** `program`'s `lost_lines::a_truncation_marks_a_long_trace_that_was_under_way_and_no_short_one_beside_it`.
