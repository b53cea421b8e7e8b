# FD2. A truncation goes unseen if the file begins alike again

**Status:** fixed.

**Found by** an independent check against reports from the field.

**How it showed.** A resource of 5 kB began each record. A truncated file was filled again, and 12 of 40 error traces were skipped, or the cluster halted.

**Cause.** A file that still had its first 4 KiB counted as having lost only its end.

**Fix.** Only the anchor of the first span decides that. See [the account of the bytes of files](../accounting-for-files.md).

**Cost.** None.

**Test.** `a_truncation_is_seen_although_the_file_begins_alike_again` in `crates/sim/tests/rotation`.
