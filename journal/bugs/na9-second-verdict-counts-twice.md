# NA9. A trace that is kept at a second verdict counts nearly twice

**Status:** open

**Found by** an independent check of the fixes of the policies.

**How it showed.** With `--keep-percent 10 --keep-slower-than 2s`, 5,000 traces counted as 9,329.

**Cause.** The tenth that the first verdict keeps stands for all. The others then count once more.

**Tests.** The case NA9 is an expected failure.
