# CL6, FD9. One refused or hanging tenant delays all others

**Status:** fixed

**Found by** an independent check of the exporters, and one of public bug reports.

**How it showed.** Beside a tenant that got 401, the waits of `prod` grew to over 79 s. Beside one whose requests hung, no trace of `prod` came in 124 s.

**Cause.** All tenants shared one loop. It halved a refused request in line, waited for every request of a batch, and rested as a whole.

**Fix.** Each tenant has a lane of its own, and the checkpoint names the requests in flight, so nothing waits for an answer. See [A tenant is a destination](../tenants-as-destinations.md). The waits of `prod` are now at most 8 s in both cases, as without the other tenant.

**Cost.** Each trace is copied once more in memory. A request that hangs may be ended early and repeated.

**Tests.** `export::tenants::a_tenant_gets_its_traces_beside_hundreds_that_are_refused_throttled_or_hanging`.
