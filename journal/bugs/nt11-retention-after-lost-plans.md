# NT11. After the oldest plans are given up, `--retain-size` is off

**Status:** fixed

**Found by** an independent check of the operator's tools.

**How it showed.** With a policy, a store of at most 1 MB grew to 5 MB in a minute.

**Cause.** A plan that stands in for a lost one had the next plan's size, but not the share of the sampled traces in it.

**Fix.** It takes both from the next plan.

**Tests.** The case NT11.
