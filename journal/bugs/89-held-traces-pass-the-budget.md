# 89. With a million held traces, an assembler of 64MiB can pass its budget

**Status:** fixed

**How it showed.** `a_million_held_traces_fit_the_smallest_assemblers` failed on its limit of memory in one of four full runs of the tests. The same traffic took assemblers
to between 59 and 68 MiB in four runs, three of them with pauses that caused takeovers.

**Cause.** A window looks for the traces of its blocks among the records, some 70,000 keys at a time, and kept all that it found. That is little as a rule. But when the callees
of many held traces came, nearly every key had the record of a snapshot, and a heap profile showed 13 MB of those at the peak. Takeovers added only a little.

**Fix.** A lookup that finds more than one batch of traces starts again, and goes by batches (`cluster/src/assembler/table/pasts.rs`). The peaks are now 50 to 53 MiB, with the same pauses.

**Cost.** Such a window reads some pages of the records twice.

**Tests.** `cargo test -p etg-cluster --lib the_pasts_of_very_many`, and `cargo test -p etg --test program a_million_held`, which is no longer excused.
