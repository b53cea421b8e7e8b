# FD4. A file that is allocated ahead of its writer is not read

**Status:** fixed.

**Found by** an independent check against reports from the field.

**How it showed.** A writer mapped 32 MiB and filled them in place. 120 of 240 error traces were not output, and the others were partial.

**Cause.** The file's length was the stream's end, and nothing was read again until that grew.

**Fix.** A followed file of text ends before the zeros at its end. See [the account of the bytes of files](../accounting-for-files.md).

**Cost.** One more read of a byte for each file that has changed. The zeros are searched once for each length.

**Test.** `text_ends_before_the_zeros_that_its_writer_has_yet_to_fill` in `crates/source/tests/rotated_files`.
