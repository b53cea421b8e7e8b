# FX1. A burst loses traces of a tenant that the backend accepts

**Status:** fixed

**Found by** an independent check of the fix of [CL7](cl7-copies-fill-the-disk.md). No release has it.

**How it showed.** With `--tenant-header` and retention, a tenant sent faster than the backend's rate for 30 s. 2,366 of its 13,296 error traces never arrived. After two minutes without the exporter it was 5,814 of 19,761. Version 15 lost none.

**Cause.** A tenant whose backlog had not shrunk for 10 s counted as failing by itself, and its whole backlog was unpinned once its copies had no more room.

**Fix.** Only a tenant that has had nothing accepted for five minutes, or never, is unpinned.

**After a restart.** A restarted exporter did not know when a tenant was last accepted, and took that for never. A tenant that was throttled from the first request on lost 17 of 30 traces. The five minutes now count from the start of any process that finds the checkpoint of an earlier one.
A first form asked whether that checkpoint had any spans, and missed an exporter that was killed within its first second. A second took any checkpoint, but each process registers one before it looks, so no refused tenant was unpinned in time.

**A second way.** A backlog whose copy could not be written, as on a full disk or for its size, was unpinned whoever its tenant was. That too now takes a tenant that is shut out. It was only read, and has no test.

**Cost.** A tenant that is accepted, but never as fast as it sends, holds retention back as a slow backend does, and can so fill the disk. So does a refused one for five minutes after each restart, and for as long as the exporter is restarted more often.

**Tests.** `program export::tenants::a_tenant_that_is_accepted_too_slowly_for_a_burst_loses_nothing` and `a_tenant_that_is_throttled_after_a_restart_loses_nothing`.
