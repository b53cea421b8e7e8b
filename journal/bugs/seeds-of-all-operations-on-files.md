# Some fresh seeds with all operations on files fail

**Status:** fixed in version 16, apart from what remains

**Found by** `each_byte_is_accounted_for_whatever_is_done_to_its_file` in `crates/sim/tests/rotation`. Of 2,100 fresh seeds 9 failed, and of the next 3,000 another 18. Run one with `ROTATION_SEEDS_FROM=10145 ROTATION_SEEDS=1`.

Most take a file whose start is freed, as `etg positions` allows, after a rotation that no cluster has seen yet. The hole then covers the anchors by which the file is known.

| Seeds | What happened | Cause | Fix |
|---|---|---|---|
| 10145, 15133, 21317, 22186 | Records were read twice, or the work halted | Beside a compressed backup, a truncated file's copy was closed without the checksums of its end. A later hole covered all others | It gets them. And a hole that ends before what was read is never a truncation's |
| 20023, 22567, 30569 | Records were read twice | The start of a copy was freed whose inode no map had | `etg positions` frees nothing of such a file |
| 21633, 21922, 22064, 22369 | A cut left records out | A freed backup kept its place for one more look, although the longer original was back | The original takes over in the same look |
| 20223, 21125 | The work halted | A hole had left a copy no span, so its original's truncation was not awaited | A fresh rotated file with a hole is awaited too |
| 20565, 40451, 43341 | The work halted | Only the leader's newest cursor told the copy, and the collector that read had an older one | The read is retried until a revision has closed the file |
| 10317 | A record was not read | Its newline was all of the next file, which `etg positions` did not list | It is listed until the map has closed the first |
| 20354, 31763, 42983, 44882 | A record was cut in two | A file that was half uncompressed, or a backup, was ended by another file's first newline | Not while it is younger than a successor and busy, nor if its JSON lacks more than a newline |
| 31718 | A record was not read | A new live file with a hole passed for a truncated file's copy, by 512 bytes that all records share | A file under a live name is no such copy |
| 101618, 102087, 104559 | Records were not read | So did an old rotated file with a hole | A copy that an anchor proves contradicts it. Beside a compressed one, the hole must end within a record, as a freed start does |
| 100642 | Records were read twice | A file was freed, copied and deleted, and such a copy counted only beside a truncated original | It counts too if its hole ends within a record |
| 13280 | A needless mark | A backup had all that was read of a vanished file, but not all that was sampled | That is no loss |

The causes of 22085, 22177, 22535, 22673 and 22799, which had a needless mark, were not looked up. They pass now.

## Where the oracle demanded the impossible

Each of these pairs of histories leaves the same folder, and the oracle wanted a mark for one and none for the other.

**A hole shows a truncation for the second time** (10065, 11319, 13029, 14013). A file is copied and truncated before a cluster has seen a byte of it. The next look finds an empty file beside a younger copy, and marks that.
Later its writer, which does not append, goes on at its old offset, and the file has a hole. In the other history, the writer appends and has written as many bytes since that look, and the file is truncated again under a writer that does not.
Those bytes are lost, and the hole is their only sign. So each truncation under such a writer may now have one further mark.

**The truncated file is compressed** (12119, 21544). This was first taken for a deletion, which leaves no sign. It is a bug: [LF1](lf1-truncated-and-compressed-file.md).

## Cost and what remains

`etg positions` gives the offset 0 for a copy that stands in for a file until a cluster has looked, and for good if it has only part of that file. Traces wait for up to 5 s once if a file with a hole and no span gets a rotated name.

If a hole covers all anchors of a file that is then copied and truncated, only 512 bytes at the cursor tell the copy. Another rotated file with a hole and the same bytes there can pass for it, if that is the only candidate or its hole ends within a record.
A backup that ends within a record is closed after a minute. If the whole file is put back later, that one record is lost, with a mark.

Seed 300884 of `so_it_is_if_truncations_leave_holes` still fails, as the only one of 2,000 fresh seeds. It is 10317 with a first file that no map has yet, so the file with its newline is not listed, and is compressed. The record should then be read a minute late. No test has that seed.
Seed 104349 halted once on a starved machine, and did not repeat.

**Tests.** `so_it_is_in_the_seeds_that_have_failed`. A fix changes what `etg positions` lists and so what a seed goes on to do, so the first seed of each of the first seven rows, and 13280, also has a test in `crates/source/tests/rotated_files/accounting.rs`.
