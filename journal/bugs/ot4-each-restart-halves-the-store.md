# OT4. While a fault fills the log, each restart deletes half of the stored traces again

**Status:** fixed

**Found by** an independent check of the operator's tools.

**How it showed.** A store with `--retain-size 40MB` had 38 MB of traces, and a fault filled its disk with the log. Three restarts left 0.15 MB, where 15.8 MB stayed without them.

**Cause.** Retention keeps half of the largest size that the output has had, and only the leader's memory had that size.

**Fix.** The store records it, for the disk that it is on.

**Cost.** One small read for each pass of retention by size, on a disk.

**Tests.** `a_new_leader_keeps_half_of_the_largest_size_too`.
