# PG18. An alert's link shows a later incident

**Status:** fixed

**Found by** an independent check of the page in a browser.

**How it showed.** The link for one tenant's failure named the tenant that failed three minutes later.

**Cause.** Links of firing alerts had no time.

**Fix.** They have `incident`, by which the server picks one incident for all panels, and moves the period to it if need be. A fixed period was rejected, as it would not follow an incident that goes on.

**Tests.** `each_of_a_groups_incidents_has_its_own_tenant_and_reason_also_after_it_has_left_the_period`, and the case PG18.
