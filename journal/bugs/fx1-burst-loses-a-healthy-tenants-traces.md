# FX1. A burst loses traces of a tenant that the backend accepts

**Status:** fixed

**Found by** an independent check of the fix of [CL7](cl7-copies-fill-the-disk.md). No release has it.

**How it showed.** With `--tenant-header` and retention, a tenant sent faster than the backend's rate for 30 s. 2,366 of its 13,296 error traces never arrived. After two minutes without the exporter it was 5,814 of 19,761. Version 15 lost none.

**Cause.** A tenant whose backlog had not shrunk for 10 s counted as failing by itself, and its whole backlog was unpinned once its copies had no more room.

**Fix.** Only a tenant that has had nothing accepted for five minutes, or never, is unpinned.

**What remains.** A restarted exporter does not know when a tenant was last accepted. One that the backend throttles from the first request on can still be unpinned, once its copies are at their limit. That was only read.

**Cost.** A tenant that is accepted, but never as fast as it sends, holds retention back as a slow backend does, and can so fill the disk.

**Tests.** `program export::tenants::a_tenant_that_is_accepted_too_slowly_for_a_burst_loses_nothing`.
