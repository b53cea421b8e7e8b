# SR15. `copytruncate` of the Collector's protobuf halts the cluster

**Status:** fixed.

**Found by** an independent check of files and Kafka as input.

**How it showed.** The exporter writes through a buffer, so the truncated file began with the rest of a record. That counted as a tear.

**Cause.** The first record was sought only within three bytes of the start.

**Fix.** A new file begins at its first whole record with a span, and the bytes before that are marked as a loss. See [the account of the bytes of files](../accounting-for-files.md).

**Cost.** None.

**Test.** `protobuf_is_read_from_its_first_whole_record_after_a_truncation` in `crates/source/tests/rotated_files`.
