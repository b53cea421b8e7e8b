# SR1, FD1. Files whose first lines end alike are never read

**Status:** fixed.

**Found by** an independent check of files and Kafka as input, and an independent check against reports from the field.

**How it showed.** Half of the requests failed with one stack trace of 6 KB. With no fault, 1,110 of 2,757 failing traces were never output, without a mark or a warning.

**Cause.** A file was known by the last 4 KiB of its first line, which have no ID. A new file passed for an old one that was being uncompressed.

**Fix.** A file is known by the bytes around its spans' IDs. See [the account of the bytes of files](../accounting-for-files.md).

**Cost.** None.

**Test.** `files_that_begin_and_end_alike_are_told_apart` in `crates/sim/tests/rotation`.
