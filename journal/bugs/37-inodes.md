# 37. A disk that runs out of inodes stays full for good, and retention leaves files behind

**Status:** partly fixed
**Known issue:** Each step of retention leaves one name in `low-watermarks/` for ever, up to 30 million a year with the smallest `--retain-size`. They take about 30 bytes each and no inodes, and must not be deleted.

**How it showed.** On a disk with few inodes, light traffic used them all up while most bytes were free. Retention could then record no deletion, and
every request was refused for good. And each step of retention left an empty file in `low-watermarks/`, 3 million a year.

**Cause.** Only blocks counted as room. Old low watermarks are emptied but not deleted, as the search for the newest needs every number.

**Fix.** No larger a share of a disk counts as free than of its inodes, less 32, so writers give way in turn as they do for bytes. An emptied low
watermark becomes a hard link to the one before, so they take one inode for 65,000 on ext4. Their names remain. To delete them, the search must start
from a listing, and a handle whose known one is gone must list again. That touches the rule that makes deletion safe, and was not tried.

**Cost.** Quotas on files are not seen. A disk that another program has left without any inode still needs one freed by hand.

**Tests.** `cargo test -p etg-store a_disk_is_as_full` and `cargo test -p etg-store old_low_watermarks`.
