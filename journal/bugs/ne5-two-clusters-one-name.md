# NE5. Exporters to one topic name in two Kafka clusters displace each other

**Status:** fixed

**Found by** an independent check of the fixes of the exporters and `etg cat`.

**How it showed.** With default flags one exporter exited, and its cluster got 0 of 100 traces.

**Cause.** The default name is the topic's, and since [CO1's fix](co1-two-targets-one-name.md) a name stands for one target.

**Fix.** A displaced exporter without `--name` goes on as `TOPIC.at-HASH`, and later processes with its target adopt that name (`export/src/kafka/naming.rs`). Its real checkpoint is in Kafka, so nothing is repeated.

| Option | Why not |
|---|---|
| Share the name, as 57fcce70 does | That is CO1: retention follows the faster one, and shares are divided between the clusters |
| Refuse the newcomer | One cluster still gets nothing |
| Give the newcomer the other name | After a move to a new cluster, retention would wait for the old name for ever |

**Cost.** If an exporter overlaps with its replacement for another target, retention waits for it until it is forgotten. The same holds for the second name after a rollback.

**Not covered.** Two exporters that never run at the same time share the name only if they have one cluster ([CO1](co1-two-targets-one-name.md)). For the up to 5 s until the move, retention follows only the newcomer.

**Test.** `export::copies::kafka_exporters_without_names_both_go_on_when_their_targets_differ`.
