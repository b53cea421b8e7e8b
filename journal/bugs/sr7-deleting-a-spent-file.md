# SR7, FL1. Deleting a file that is not needed stops all output

**Status:** fixed.

**Found by** an independent check of files and Kafka as input.

**How it showed.** A file that was there when the store was made was deleted long after it was read. No trace came out any more, also after a restart.

**Cause.** Each first name was awaited without a limit, so that a file which is away counts as an outage.

**Fix.** A missing file is awaited only while its bytes are needed, or if it is a first file that has had none yet. That also ends the wait of 42 s for a pod's empty file, and the halt for its half line (SR9). See [the account of the bytes of files](../accounting-for-files.md).

**Cost.** The retries of a producer whose file was away after an idle lookback are not awaited.

**Test.** `a_first_file_that_is_not_needed_may_be_deleted` in `crates/source/tests/rotated_files`.
