# SR11, FD5. The last record before a rotation is never read

**Status:** fixed.

**Found by** an independent check of files and Kafka as input, and an independent check against reports from the field.

**How it showed.** The Collector writes a record and its newline apart, and rotated between the two. That trace was never output.

**Cause.** A file that did not end in a newline was never closed, and a followed pattern never ends.

**Fix.** A rotated file ends where it is if a later one begins with one newline, or after a minute without a write. See [the account of the bytes of files](../accounting-for-files.md).

**Cost.** A writer that finishes a line in a renamed file after over a minute has that line cut in two.

**Test.** `a_line_is_whole_if_the_next_file_begins_with_its_newline` in `crates/source/tests/rotated_files`.
