# 37. A disk that runs out of inodes stays full for good, and retention leaves files behind

**Status:** fixed

**How it showed.** On a disk with few inodes, light traffic used them all up while most bytes were free. Retention could then record no deletion, and
every request was refused for good. And each step of retention left an empty file in `low-watermarks/`, 3 million a year.

**Cause.** Only blocks counted as room. Old low watermarks were emptied but not deleted, as a handle checked the one that it knew by asking for the next number.

**Fix.** No larger a share of a disk counts as free than of its inodes, less 32, so writers give way in turn as they do for bytes. A low watermark is now
named after its window, and the one before it is deleted before anything else is. So a handle asks whether the one that it knows is still there, which is
still one request, and lists the folder only if it is not (`store/src/retention.rs`). Two objects remain. An independent check found that one flipped bit in
the newest stopped the cluster and all readers for good. Its content is now made again from its window's plan.

**Cost.** The store's format is 7. Each step of retention costs each process one listing. Quotas on files are not seen. A disk that another program has left
without any inode still needs one freed by hand.

**Tests.** `cargo test -p etg-store a_disk_is_as_full` and `cargo test -p etg-store --test low_watermark`. `old_low_watermarks_take_no_inodes` demanded 5
inodes, and now demands 2. The test of the smallest `--retain-size` counted the steps by the files that were left, and now counts those that it sees on the way.
