# 1040. Settings that came with an upgrade were never applied

**Status:** fixed

**How it showed.** After the chart's upgrade from c4ec0c4 on Kubernetes, traces waited up to 84 s and all were marked. The store's settings had `balanced`, but no plan did.
Policies and span metrics that come with such an upgrade would have been ignored in the same way, without a warning.

**Cause.** The new revision of the settings was stored while the old assembler still led. That adopted it without the fields that it did not know. The new leader found the revision's number in the plans, and took it to be in force.

**Fix.** A leader also adopts a revision with the same number if the settings in force differ from it. The reach and the lookback are left out of that comparison, as they may rightly lag.
That alone still counted no spans, as counting began at the revision's first window and stopped there. It now begins at the first that has span metrics.

**Test.** `program`: `settings_in_an_upgrade`.
