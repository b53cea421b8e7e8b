# 1040. Settings that came with an upgrade were never applied

**Status:** open

**How it showed.** After the chart's upgrade from c4ec0c4 on Kubernetes, traces waited up to 84 s and all were marked. The store's settings had `balanced`, but no plan did.
Policies and span metrics that come with such an upgrade would have been ignored in the same way, without a warning.

**Cause.** The new revision of the settings was stored while the old assembler still led. That adopted it without the fields that it did not know. The new leader found the revision's number in the plans, and took it to be in force.

**So far.** A leader can adopt a revision again if the settings in force differ from it. That applied `balanced`, but counted no spans, as counting begins at the revision's first window and stops there. It is not merged.
