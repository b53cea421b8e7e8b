# CL7. A refused tenant's copies fill the disk

**Status:** fixed

**Found by** an independent check of the exporters.

**How it showed.** On a disk of 200 MB the copies grew to over 140 MB, and the receiver refused the requests of all tenants.

**Cause.** Nothing limited what was set aside.

**Fix.** The copies take at most a tenth of the disk or 1 GiB. Beyond that the checkpoint keeps only a trace's place, which retention does not wait for. That also holds without tenants. See [A tenant is a destination](../tenants-as-destinations.md).

**Cost.** A trace beyond the limit is lost to the backend if retention deletes it before it is accepted. That is logged and shown. In a store of version 15 there is no limit, as its retention would wait for those places.

**Tests.** `export::tenants::what_the_backend_refuses_fills_no_disk_and_is_sent_from_the_store_or_reported_as_lost`.
