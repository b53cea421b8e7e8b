# SD1. After a takeover, a trace that began before the lookback can lack its mark

**Status:** fixed

**Found by** the simulator, with the fresh seed 2188842000085.

**How it showed.** A part was first made with the mark `began_before_lookback`. A table that was rebuilt without a checkpoint made it without, and so with another digest. A takeover would have output that partial trace unmarked.

**Cause.** The oldest plans of the lookback can list blocks that entered before it, as when one stream is indexed late. A new table made no postings of those blocks, but counted the postings of those plans as complete.
The lookup of an old trace then found nothing, and took that for evidence. Likewise, postings that a table had found lost counted as known once they had left the lookback.

**Fix.** A new table lists all blocks of those plans. If one is gone, it records that loss as it does any other. From version 14 on, a recorded loss makes the expired postings unknown for as long as they would have been kept.

**Options not taken.** Listing those blocks only for a lookup would let the next checkpoint pass the hole on.

**Cost.** A table whose checkpoint is older than the lookback lists a few more blocks.

**Tests.** The frozen `new_table_skips_expired_blocks`.
