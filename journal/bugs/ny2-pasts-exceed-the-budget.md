# NY2. Late spans of traces with many consumer groups take an assembler over its budget

**Status:** fixed

**Found by** an independent check of backlogs, held traces and small budgets.

**How it showed.** 300 traces each broadcast a message to 1,000 groups, and then got one late span. The assembler went from 38 to 99 MiB, of 64.

**Cause.** The record of a release had a copy of the groups for each of up to 32 spans below the message, which is 256 kB in memory. A lookup of records was bounded only by the number of traces, and those for errors and triggers not even by that.

**Fix.** Every lookup counts the bytes of the lacks that it finds, and halves its batch beyond the memory of a set (`assembler/src/table/pasts.rs`). From version 14 on, a message with over eight groups keeps only those spans below it that some consumer has named.

**Cost.** A few more lookups for such traces. A late consumer of such a message that names yet another span teaches nothing.

**Tests.** The assembler's `pasts_with_many_consumer_groups_come_in_batches_that_fit_the_memory`, and the hold's `the_groups_of_a_broadcast_are_not_copied_for_each_span_below_it`.
