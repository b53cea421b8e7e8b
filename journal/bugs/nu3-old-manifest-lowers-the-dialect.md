# NU3, NU4. `etg reconfigure` gives the policies their old meaning again

**Status:** fixed

**Found by** an independent check of the operator's tools.

**How it showed.** That happened with a manifest from a backup of before `etg upgrade`, and when both commands ran at once. A `drop` then withheld all 20 error traces.

**Cause.** The meaning went by the manifest as it was first read.

**Fix.** Each attempt reads the manifest again, and takes the newest plan's version if that is higher.

**Tests.** The end of `old_stores::policies_get_the_collectors_meaning_with_an_upgrade_and_not_before`.
