# PO8. An `and` policy misses a trace that a later span completes

**Status:** fixed

**Found by** an independent check of the policies.

**How it showed.** With "service `checkout`, and over 1 s", the deciding span came from another service after 12 s. The Collector exported 50 of 50 such traces, and `etg` none.

**Cause.** Only one part of an `and` is its trigger. The row was dropped after a reach, and the later span made no new one.

| Option | Judgement |
|---|---|
| Make every part a trigger | On paper. "A rare tenant, and a frequent route" would have nearly all traces assembled |
| Hold such rows for the `decision_wait` | On paper. It takes five times the memory, and misses spans that come later still |
| **Judge a dropped trace again when it grows** | Chosen. Every key is looked up among the records anyway, for late spans |

**Cost**, with such a policy. The keys that have a record are looked up twice, and a dropped trace is assembled again after each pause of a reach in it.

**Test.** The script `sampled::a_trace_is_judged_again_when_a_later_span_completes_an_and`.

**What remains.** Spans that are over a lookback apart are not judged together, nor are spans beyond a reach without a lookback.

**An attempt for large traces, which was undone.** Each part left large traces undecided until they had 50,000 spans together. In one run of the case NA2 on a busy machine, error traces then waited up to 26 s, and 8 s in its control.
The assembler took 11 s of CPU against 2. A smaller sum was not tried. Nor was recording the evidence with the drop: a row cannot pull only new blocks, and without the old spans a copy would count twice towards `span_count`.

**The fix for traces of over 1,000 spans.** Both objections to recording the evidence fall away if the evidence only decides whether to judge again, and never gives the verdict.
The drop's record has the evidence. New spans are pulled alone, without a row, and one that changes the answer to a question of a waiting policy makes a row (`assembler/src/table/weighing.rs`).
Other spans need no record, since they change nothing. An unmet `span_count` is the exception: each new span has such a trace assembled again, until it has that many.

The scripts are `sampled::a_later_span_completes_an_and_in_a_larger_trace`, which was a known failure, and `the_parts_of_an_and_add_up_over_the_pauses_of_a_large_trace`.
