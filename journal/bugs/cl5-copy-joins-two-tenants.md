# CL5. A copy that is set aside joins two tenants

**Status:** fixed

**Found by** an independent check of the exporters.

**How it showed.** With `--early --tenant-header`, a trace had a piece of the tenant `web`, and was released as one of `billing`. Both were throttled. Billing's span then arrived under the header of `web`, and billing got nothing.

**Cause.** Spans were appended to the last copied trace if its ID was the same, and took that one's tenant.

**Fix.** The tenant must be the same too.

**Tests.** `export::tenants::a_trace_that_is_set_aside_for_two_tenants_goes_to_each_with_its_own_spans`.
