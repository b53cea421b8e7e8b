# CR6. Taken spans count towards no limit

**Status:** fixed in version 16

**Found by** an independent check of the engine at its limits.

**How it showed.** 6,000 sampled traces failed after the lookback. With limits of 5 MB for each class, `windows/` took 54 MB, nearly all in 12,000 tiny files.

**Cause.** Each trace had two objects, and neither was added to the size of its part.

**Fix.** A batch has [one list](../taking-spans-in-batches.md), which also holds its spans up to 1 MiB. The part counts each list that it has used, with its pieces, in whole blocks. The same case takes 6 MB.

**Cost.** Such traces take about twice their size of `--retain-size`. The pieces of an assembler that loses a race are not counted, as its pages are not.

**Test.** `program::taken_spans::giant_spans_are_taken_within_the_smallest_budget_and_count_for_retention`.
