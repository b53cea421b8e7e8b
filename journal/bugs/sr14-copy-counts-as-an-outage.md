# SR14. A file that looks like a copy counts as an outage

**Status:** fixed.

**Found by** an independent check of files and Kafka as input.

**How it showed.** An empty `web-1.log`, or a backup, made all traces wait 32 s in place of 6.5 s.

**Cause.** The wait for a truncation was reported as a failure of the stream, and an empty file repeated any original.

**Fix.** That wait is an answer of its own, after which the leader just asks again. An empty file is no copy of one that has a span. The longest waits are now 6.5 s and 11.2 s. See [the account of the bytes of files](../accounting-for-files.md).

**Cost.** None.

**Test.** `a_file_beside_one_that_has_kept_its_first_span_is_no_sign_of_a_truncation` and `a_copy_that_is_not_followed_by_a_truncation_in_time_ends_an_extent` in `crates/source/tests/rotated_files`.
