# SR12. Lines that are compressed unread leave no mark

**Status:** fixed.

**Found by** an independent check of files and Kafka as input.

**How it showed.** logrotate rotated and compressed a file while the cluster was down. 60 of 380 traces lacked a span, unmarked.

**Cause.** Compressed files were looked for only when an open file with bytes was missing.

**Fix.** The map has the compressed files that are accounted for, and each other one is a loss. Each loss now also makes `etg status` warn, and the leader logs its file. See [the account of the bytes of files](../accounting-for-files.md).

**Cost.** A file that is no gzip can mark traces needlessly.

**Test.** `what_is_compressed_unread_is_marked_and_is_read_once_it_is_uncompressed` in `crates/sim/tests/rotation`.
