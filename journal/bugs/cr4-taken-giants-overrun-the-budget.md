# CR4. Taking large spans puts an assembler over its budget

**Status:** fixed in version 16

**Found by** an independent check of the engine at its limits.

**How it showed.** A sampled trace with six late spans of 14 MB failed after the lookback. An assembler of 64MiB took 74 to 90 MiB.

**Cause.** Four parts were open at once whatever their sizes, each with a page and an expanded piece, and each span was copied once more.

**Fix.** Pages are fetched in rounds that fit the memory for replies, by the sizes in their parts' headers. One page is expanded at a time, and its spans go straight into the compressor (`store/src/span_copier.rs`). The same case takes 59 MiB.

**Cost.** The headers take a round of their own.

**Test.** `program::taken_spans::giant_spans_are_taken_within_the_smallest_budget_and_count_for_retention`.
