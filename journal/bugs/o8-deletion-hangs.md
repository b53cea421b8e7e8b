# O8. One deletion that hangs stops the exporter

**Status:** fixed

**Found by** an independent check of what buckets are known to do.

**How it showed.** The deletion of an old checkpoint got no answer. Traces took 39 s to the backend, against 8 s.

**Cause.** A save awaited its deletions, and those are not hedged.

**Fix.** In a bucket, the deletion of old checkpoints, reports and heartbeats is awaited for 0.5 s, and then goes on in the background. The short wait still shows a missing right to delete. What stays is found by a later listing.

**Cost.** A process that exits can leave an old checkpoint behind until its next run.

**Tests.** `checkpoint_log::tests::a_save_does_not_wait_for_a_deletion_that_hangs`, and the case O8.
