# SR8. A new file is put into a stream that has ended

**Status:** fixed.

**Found by** an independent check of files and Kafka as input.

**How it showed.** A job's file and its `.done` file were deleted, and the next job left its own before the next look. The cluster halted for a stream that had "grown after its end".

**Cause.** The collector took the stream for spare, and did not know that the leader had it as ended.

**Fix.** The leader says so in its query, and such a stream gets no file. See [the account of the bytes of files](../accounting-for-files.md).

**Cost.** None.

**Test.** `a_stream_that_has_ended_gets_no_further_file` in `crates/source/tests/rotated_files`.
