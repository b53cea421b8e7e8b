# PO10 = F8, F11, O3. `th` is not the chance that such a trace is exported

**Status:** fixed from version 14 on

**Found by** three independent checks.

**How it showed.** Of 30,000 traces, a backend counted 3,039 with a `drop` or `not` of 90%, 56,226 with 10% beside a rate limit, and 57,350 with two salts. An error trace that a `drop` had spared by chance had no `th` either.

**Cause.** As in the Collector, the threshold was the lowest among the policies that had kept the trace. That is right only if all use one hash, and none is inverted.

**Fix.** The verdict is run once for each combination of outcomes of the hashes that it asks about, and the weights of those that export the trace are added up (`policy/src/chance.rs`). So it needs no rule for each type of policy.
A formula over the tree of tests would be wrong wherever two branches share a salt.

**Cost.** A kept trace is judged once more without a percentage or a limit, and a few times more with them. With different salts, `th` now differs from the Collector's.

**Tests.** `policy/tests/thresholds.rs` adds up the counts for 200 generated sets of policies. `program`'s `export::sampled::an_error_trace_that_a_drop_has_spared_by_chance_has_that_threshold`.

**What remains.** For a limit that a trace did not reach, the share of the last trace that did is used. With over a dozen salts, the chance is an estimate. Traces that no ID would get through are not counted at all.
