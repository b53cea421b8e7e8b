# SR5. `copytruncate` to `app.1.log` halts the cluster

**Status:** fixed.

**Found by** an independent check of files and Kafka as input.

**How it showed.** With one such file there when the store was made, the next rotation halted the work for a file that was "truncated without a copy".

**Cause.** A file with a stream's name was never a copy.

**Fix.** A name that is a rotation of another in the folder may be a copy's, whatever streams have had it. See [the account of the bytes of files](../accounting-for-files.md).

**Cost.** None.

**Test.** `a_copy_takes_the_place_of_its_original_although_a_stream_has_had_its_name` in `crates/source/tests/rotated_files`.
