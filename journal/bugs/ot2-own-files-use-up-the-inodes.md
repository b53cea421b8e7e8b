# OT2. `etg`'s own small files use up the inodes, and nothing is deleted

**Status:** fixed for the output, and open for the log

**Found by** an independent check of the operator's tools.

**How it showed.** With thin traffic and `--retain-size` of half the disk, the inodes ran out at a quarter of the bytes. Receivers refused every request from then on, and retention deleted nothing.

**Cause.** Each file took 16 KiB of the free space, by its inode, but counted as 4 KiB of `etg`'s own. The difference was put down to another program, for whose sake no trace is deleted.

**Fix.** The room has an account in inodes beside that in bytes. A shortage of inodes that `etg` has caused lowers the limit by the size of so many average files.

**Cost.** One more field in the object `room`.

**Tests.** `program full_disk::traces_make_room_for_new_ones_if_their_own_files_use_up_the_inodes`.

**What remains (FA8).** The log's budget counts only bytes. On a disk of 100 MB, 45 small requests a second use up the inodes within a lookback, and the log stops. The fix would be to charge each segment an inode's share of the disk. That was not tried. `thin_traffic_does_not_fill_a_log_that_has_few_inodes` is a known failure.
