# CO5. Uneven retention broke a reach in lines

**Status:** fixed for new stores, unless the deleted past was uneven too

**Found by** an independent check of the connectors.

**How it showed.** A trace's two spans had the same offset in two partitions, which began at 1,000 and 30,000. With a reach of 20,000, over 120 of 500 traces lacked a span, and had no mark.

**Cause.** Each partition's oldest offset got position 0.

**Fix.** The manifest gives each partition a first position, which is how many more records it had lost than the one that had lost fewest. That is done only if the partitions' ends bear it out ([NS4](ns4-offsets-taken-for-positions.md)). Windows are marked until they read only positions that all partitions have.

**Options that were not taken.** Starting all partitions at the highest offset would skip errors that the topic has. Refusing every uneven start would refuse most topics that are in use.

**Cost.** If a record turns out to have several lines, the cluster halts and asks for a reach in time. Kafka does not keep how many lines it has deleted, so no right answer is possible.

**What remains.** A store that has begun keeps its positions. If retention was uneven and the offsets differ for another reason too, such as deleted markers of transactions, neither reading is right, and traces can lack spans without a mark. The check shows that with `case=both`. Equal offsets are taken for equal positions. The count of lines in the last message of `etg up` includes the skipped positions.

**Tests.** `program`'s `kafka::retention::partitions_that_have_lost_different_amounts_keep_a_reach_in_lines` and the one after it, and the check CO5.
