# CL14. Each tenant adds a burst to `--export-limit`

**Status:** fixed

**Found by** an independent check of the exporters.

**How it showed.** With a limit of 500 and 200 tenants, the backend got five times the limit over the first 10 s.

**Cause.** Each tenant's part had the least credit of 200 spans, and no budget lay above the parts.

**Fix.** All tenants also spend a common budget. While that is used up, it thins the tenants whose credit was raised to that least one and who ask for more than an equal part. Dividing the least credit was tried first. It made every trace a giant, which passes on a loan: 41 s of the limit passed in the first 10 s, and 79 s with four shards. Now 20 s and 19 s do, and 13 s with one tenant.

**Tests.** `the_burst_does_not_grow_with_the_tenants` in `etg-policy`.
