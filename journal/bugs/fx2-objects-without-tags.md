# FX2. A store whose objects have no ETag does not open

**Status:** fixed

**Found by** an independent check of the fix of [RC6](rc6-a-proxys-404.md). No release has it.

**How it showed.** A store on versitygw was put back with `cp -r`, which drops the attributes that hold the tags. Every command then said that the store is unavailable.

**Cause.** A successful read without an ETag was taken for a proxy's page.

**Fix.** A read is also believed if it has S3's request ID, and is no web page.

**Cost.** None.

**Tests.** `program verify::retention_that_runs_during_the_check_makes_no_store_wrong` reads such a store, and failed without the fix.
