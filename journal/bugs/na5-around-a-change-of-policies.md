# NA5, NA10, NA11. Traces around a change of the policies

**Status:** open

**Found by** an independent check of the fixes of the policies.

**How it showed.** A new `drop` missed 10 of 10 traces that were sent just after `etg reconfigure` had returned, which is new with the fix of PO6 (NA5). None of 50 traces was kept that had spans on both sides of a change (NA10), or were held through four changes (NA11).

**Cause.** By reading: the block that begins at the change's cut still counts as earlier (`core/src/revision.rs`). Earlier spans trigger nothing under the new policies (`assembler/src/table/triggering.rs`). Only three replaced revisions are kept (`REPLACED_MAX`).

**Tests.** The three cases are expected failures.
