# SR13, SR16. A backup, or an uncompressed file with a hole, is read again

**Status:** fixed.

**Found by** an independent check of files and Kafka as input.

**How it showed.** A backup that was followed by a rotation doubled spans in 90 of 366 traces. An uncompressed generation that began with a hole did so in 227.

**Cause.** A copy was compared only with the file that had the stream's name, and a first span was sought from byte 0.

**Fix.** Each new file is looked up among the anchors of all known ones, by its first span behind any hole. See [the account of the bytes of files](../accounting-for-files.md).

**Cost.** None.

**Test.** `backups_and_links_are_not_read_again` and `each_byte_is_accounted_for_whatever_is_done_to_its_file` in `crates/sim/tests/rotation`.
