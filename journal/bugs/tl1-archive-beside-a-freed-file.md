# TL1. Archiving a file beside itself and freeing its start doubles spans

**Status:** fixed.

**Found by** an independent check of the operator's tools.

**How it showed.** After `cp a.log a.log-20250131` and the documented `fallocate`, 490 of 1,195 failing traces had a span twice. With a reach in lines the cluster refused to start.

**Cause.** A copy with a rotated name was preferred to the right inode with a hole, and an archived piece was read as a new file.

**Fix.** An inode whose checksums outside its hole match beats any copy. Each hole adds an anchor, at which the next piece begins. See [the account of the bytes of files](../accounting-for-files.md).

**Cost.** A piece that begins at no anchor is still read again.

**Test.** `a_file_may_be_archived_beside_itself_before_its_start_is_freed` in `crates/sim/tests/rotation`, and `an_archived_piece_that_begins_behind_an_earlier_hole_is_not_read_again` in `crates/source/tests/rotated_files`.
