# ST1. Stale copies of held traces fill the disk, and other traces are deleted for them

**Status:** fixed in version 14

**Found by** an independent check of volume, size and time.

**How it showed.** A hundred jobs failed early and went on for four minutes. After 104 MB of spans, `tables/` had 562 MB. On a disk of 1.2 GB, retention then deleted 364 of about 470 other error traces.

**Cause.** A row that had gained a span was saved again whole, so the space grew with the square of a job's length. And a file of rows stayed until the shard's oldest pending trace was out, so one job also kept the copies of all traces that were released meanwhile.

**Fix.** A row is saved whole once, and then in increments, each of which names its predecessor. A takeover uses the newest series that has no hole.
In the case above, `tables/` now peaks at 131 MB after 180 MB of spans, and nothing is deleted.
Once the files take three times what the pending rows need, a window saves all rows anew, and the earlier files are deleted. A row that cannot be saved any more, as it has become large, has its series copied over.

**Options not taken.** Deleting files whose rows all have a newer copy would still have kept two whole generations at a time, and written as much as before. It also takes knowing what is in the files that another assembler has saved.

**Cost.** A takeover looks up rows with increments twice. Rewrites add at most half to the bytes that are saved. A row takes 24 bytes more memory.

**What remains.** No limit counts the copies that are needed. A rewrite holds up its window, so a shard with over 16,384 rows or 256 MiB of saved ones makes none, and keeps the copies of released traces as before.
The snapshots of a growing trace still count towards `--retain-size`, and can take five times its size.

**Tests.** In the simulator's `saved_rows`: `a_growing_trace_takes_saved_space_in_proportion_to_its_length`, in which four times the length took 18.5 times the space, and `one_held_trace_does_not_keep_the_copies_of_all_that_are_released_meanwhile`.
Both failed before. `each_takeover_finds_all_spans_of_a_trace_that_was_saved_in_pieces` guards the restoring.

`saved_rows::saved_rows_stay_within_the_size_that_the_store_retains` is a known failure. Taking the rows off `--retain-size` was rejected on paper: finished traces would then be deleted for held ones, which is the harm above, and also on a disk with room.
Saving fewer rows is no option either, since a short log drops their blocks. The guards against a full disk go by its free space, and so do see the rows. Snapshots lie in immutable parts, so only storing each span once removes their share.
