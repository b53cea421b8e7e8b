# SR4. A rotation finishes the store

**Status:** fixed.

**Found by** an independent check of files and Kafka as input.

**How it showed.** `app.log` was renamed in a quiet moment, while the only other stream had its `.done` file. The store was finished for good, and 94 later traces never came out.

**Cause.** A stream whose name had left the folder ended with the last of the others.

**Fix.** A name needs its `.done` file if the store was made with it, or if the folder has a file or a rotation of it. See [the account of the bytes of files](../accounting-for-files.md).

**Cost.** To finish a store, a first file that was deleted needs a `.done` file too.

**Test.** `a_stream_whose_file_is_rotated_away_ends_only_by_its_done_file` in `crates/source/tests/rotated_files`.
