# QU2. A new failure does not alert beside 250 steady groups

**Status:** fixed

**Found by** an independent check of the page and its alerts.

**How it showed.** 45 failures in 15 s beside 300 steady groups gave no notice and no row.

**Cause.** Only the 250 largest groups were examined.

**Fix.** Every group with 5 traces is examined, in batches of 500,000 bins. Each batch reads the counts again, which costs time with thousands of busy groups. That was not measured.

**Tests.** `a_small_incident_is_found_beside_hundreds_of_larger_groups`, and the case QU2.
