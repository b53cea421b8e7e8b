# NA1. Rare failures are not exported beside a storm of equally large traces

**Status:** open

**Found by** an independent check of the fixes of the policies.

**How it showed.** With `--export-limit 100` and traces of 500 spans, none of 4 one-off failures was exported. All were before the fix of NP3.

**Cause.** All kinds of failure share one loan for giant traces (`policy/src/budget/mod.rs`).

**Not tried.** Each kind needs its own loan. The fix of NP3 stays, since without it one giant keeps all traces back.

**Tests.** The case NA1 is an expected failure.
