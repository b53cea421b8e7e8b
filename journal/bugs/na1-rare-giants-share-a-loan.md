# NA1. Rare failures are not exported beside a storm of equally large traces

**Status:** fixed

**Found by** an independent check of the fixes of the policies.

**How it showed.** With `--export-limit 100` and traces of 500 spans, none of 4 one-off failures was exported. All were before the fix of NP3.

**Cause.** All kinds of failure share one loan for giant traces (`policy/src/budget/mod.rs`).

**Fix.** Each kind counts its giants in a bucket that drains at an equal share. While that holds under three, a giant that the loan would thin gets an *advance*, and passes for certain.
An advance is part of the loan, so the storm pays for it.

**Option not taken.** A loan for each kind, on paper: a flood in which every trace has a new span name would pass whole.

**Cost.** Exports can run ahead of the limit by a further 30 s, or by as much as the other giants owe, and half a trace.

**Tests.** `rare_giants_pass_beside_a_storm_of_giants_or_after_a_far_larger_one` and `giants_that_are_each_of_a_new_kind_are_held_to_the_limit` in `export_limit::tests`, and the case NA1.

**What remains.** Rare giants that together exceed that bound are thinned like others, with their probability in `th`.
