# CO5. Uneven retention broke a reach in lines

**Status:** fixed for new stores

**Found by** an independent check of the connectors.

**How it showed.** A trace's two spans had the same offset in two partitions, which began at 1,000 and 30,000. With a reach of 20,000, over 120 of 500 traces lacked a span, and had no mark.

**Cause.** Each partition's oldest offset got position 0.

**Fix.** The manifest gives each partition a first position, which is how many more records it had lost than the one that had lost fewest. That is done only if the partitions' ends bear it out ([NS4](ns4-offsets-taken-for-positions.md)). Windows are marked until they read only positions that all partitions have.

If the deleted past was uneven too, neither equal offsets nor the oldest records are level (`case=both`). Offsets cannot show that: the same ones arise from an even past and a producer that is ahead. The traces can.
So where the guess leaves the ends over a reach apart, the traces of 1,000 records of the shortest partition are looked for in each other one, within the reach of where each reading puts them.
Level ends are the third reading. The guess gives way only to one that finds more (`etg/src/first_positions.rs`).

If none of the three is level, the best of them was wrong too. So the median distance between the two places of the traces that were found is tried as a fourth reading. If none was found, the whole partition is searched for up to 15 s.
Like the others, that reading counts only if it finds more. It is not tried where lines and offsets differ in number, which had caused NS4.

**Options that were not taken.** To mark all windows until the alignment is proven would mark a topic that is keyed by trace ID for ever, although that needs none. Starting all partitions at the highest offset would skip errors that the topic has. Refusing every uneven start would refuse most topics that are in use.

**Cost.** The sample reads up to six reaches of each partition when the store is made, for at most 30 s. If a record turns out to have several lines, the cluster halts and asks for a reach in time. Kafka does not keep how many lines it has deleted, so no right answer is possible.

**What remains.** A store that has begun keeps its positions. If neither the starts, the offsets nor the ends are level in a topic with markers or with records of several lines, the best of three wrong readings is taken, and traces can lack spans without a mark. So they can if the sample shows no difference, but other traces use more of the reach. The count of lines in the last message of `etg up` includes the skipped positions.

**Tests.** `program`'s `kafka::retention::partitions_that_have_lost_different_amounts_keep_a_reach_in_lines` and the one after it, `partitions_with_an_uneven_past_and_uneven_retention_are_aligned_by_their_traces` and the one after it, and the check CO5.
