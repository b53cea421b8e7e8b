# NA9. A trace that is kept at a second verdict counts nearly twice

**Status:** fixed for a second chance with a rate limit. No fix is possible for a trace that turns slow or fails

**Found by** an independent check of the fixes of the policies.

**How it showed.** With `--keep-percent 10 --keep-slower-than 2s`, 5,000 traces counted as 9,329. Under a bare `rate_limiting`, 20,000 counted as 36,023.

**Cause.** The tenth that the first verdict keeps stands for all. The others then count once more.

**Fix for limits.** The table records which limits have left a trace out. At a further verdict within the lookback those refuse it again, and are not charged. Other policies may still keep it.
That costs one more record for each such trace. It covers the first 64 limits of a file.

**Why the rest has no fix.** Take 5,000 whole, fast traces. In one history nothing follows. In the other, each gets a slow span after 12 s. `etg` cannot tell the two apart when it must export the tenth, within 10 s.
The first history demands a weight of 10, so in the second the backend has counted 5,000 already. The policy then demands the other 4,500 traces, and `th` can express no weight below 1.

| Way out | What it breaks |
|---|---|
| Export only the same tenth | The policy keeps every slow trace, and every error trace is exported |
| Send the others without `th` | That means "unknown", and is what a certain trace has too. Backends count it as 1 |
| Hold every drawn trace for the lookback | The 10 s |

**Tests.** The script `sampled::a_further_trigger_gives_no_second_chance_with_a_rate_limit`. The case `counted_twice.py` stays an expected failure.
