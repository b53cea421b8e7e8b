# 210. Records with wrong offset deltas are dropped, and not counted

**Status:** fixed

**How it showed.** An independent check wrote an uncompressed batch of three failing spans whose offset deltas were 0, 0, 0, as some old clients do. Kafka 4.4 accepted it. One trace was output, and the other two
were neither output nor counted as malformed. The deltas 2, 1, 0 and 1, 2, 3 lost traces too.

**Cause.** A broker checks the deltas only if the batch is compressed. The reader believed them, and passed over each record whose offset lay behind its cursor or beyond the batch.

**Fix.** A record gets the nearest offset that leaves one for each other record of its batch (`kafka/src/batch.rs`). A batch as its producer wrote it has as many offsets as records, so that numbers them in order.

**Cost.** Kafka's own clients still drop such records. `etg verify` uses one, and so takes their traces for wrong. A block with such a batch that an earlier version has indexed counts as changed if it is read again.

**Tests.** `cargo test -p etg-kafka --lib -- wrong_offset_deltas compaction_has_left`.
