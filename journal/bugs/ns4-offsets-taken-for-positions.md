# NS4. Uneven offsets shifted partitions whose lines were level

**Status:** fixed

**Found by** an independent check of the fix of [CO5](co5-uneven-retention-breaks-the-reach.md), which had caused it. No release had it.

**How it showed.** The oldest offsets differed by 300, because of deleted markers of transactions or an uneven past. With `--reach 100`, 14 to 17 of 1,000 traces lacked a span, nearly all without a mark.

**Cause.** Any difference of the oldest offsets was taken for a difference of positions.

**Fix.** The newest lines must be about level for a reach in lines to work. So offsets count as positions only if that at least halves how far the partitions' ends are apart. Otherwise all start at position 0, as in earlier releases.

**Options that were not taken.** These were rejected on paper. Widening the reach by the difference covers both readings, but that can be millions of lines, for which every trace would wait. Undoing the fix of CO5 would bring back a loss after ordinary retention.

**Cost.** One more request to Kafka when a store is made.

**What remains.** The ends mislead if, when the store is made, the partition with the higher oldest offset is behind by about that difference. See also the remainder of CO5.

**Tests.** `program`'s `kafka::retention::an_uneven_past_that_is_all_deleted_shifts_no_partition`, and the check NS4.
