# PG21. The reasons are those of an earlier incident

**Status:** fixed

**Found by** an independent check of the page in a browser.

**How it showed.** The earlier incident's message led with 67%.

**Cause.** The panel covered the whole period.

**Fix.** It covers the incident, and says so.

**Tests.** `each_of_a_groups_incidents_has_its_own_tenant_and_reason_also_after_it_has_left_the_period`, and the case PG21.
