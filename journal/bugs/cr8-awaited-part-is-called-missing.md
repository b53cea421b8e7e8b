# CR8. A change of the shards is reported as a damaged store

**Status:** fixed in version 16

**Found by** an independent check of the engine at its limits.

**How it showed.** An assembler was killed as a burst raised the number of shards. For up to 22 s, `etg status` said that a part was missing, and the log advised a repair. The part was merely not written yet.

**Cause.** The first window of a new sharding is asked for while earlier windows are unfinished. Its table read their records, and took an absent part for a damaged one.

**Fix.** If such a part is absent, and the newest plan does not call its window finished, the assembler answers that the new shards wait for that window. The leader asks again.

**Option not taken.** Waiting within the step would hold the assembler's turn, which the table that is to write the part may need.

**Cost.** Two more requests, only in that case.

**Test.** The script `shards::a_part_that_new_shards_wait_for_is_not_called_missing`.
