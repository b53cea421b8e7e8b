# FE16. A copy that is still empty passes for a truncated file

**Status:** fixed

**Found by** an independent check. The release 436a3c48 follows no rotation, and is not affected.

**How it showed.** Copies of a file lay on several machines, and the one in the folder whose rotations are followed was empty for its first 8 s. The cluster halted, saying that the stream had rotated.

**Cause.** The newest plan's cursor counts as one more sample of the open file, which shows a truncation sooner. Here it came from another copy. A file that has its first sample and lacks a later one has merely not caught up.
But an empty file has no sample of its own, so the cursor was the first, and the file seemed to have other bytes.

**Fix.** The cursor counts only once the file has a sample. In a single folder, no cursor can be older than that.

**Tests.** `a_file_that_is_behind_its_copy_from_the_start_is_not_taken_for_truncated`, and `lab/checks/scripts/run ETG NF3 CO17`.
