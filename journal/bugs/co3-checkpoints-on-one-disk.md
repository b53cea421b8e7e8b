# CO3. One lost broker makes the Kafka exporter write every trace twice

**Status:** fixed

**Found by** an independent check of the exporters.

**How it showed.** The traces' topic had three replicas, and the checkpoint topic one. While that broker was down, nothing was exported. It came back with an empty disk, and every earlier trace was written again.

**Cause.** The checkpoint topic got the brokers' default of one replica. And a topic without a checkpoint was taken for an export that had never begun.

**Fix.** The topic is created with the replicas and the `min.insync.replicas` of the traces' topic.
The copy of the checkpoint in the store now names the last record in each partition. If that copy is ahead of Kafka's, and those records are still committed, the export goes on from it (`export/src/kafka/receipt.rs`). A session that fails brings the copy up to date first.

| Option for a topic that has lost records | Why not |
|---|---|
| Stop with an error | The only way on would be to send everything again |
| Always trust the store's copy | It would skip the traces that were lost with the checkpoint, as when a single broker loses its disk |
| Compare only the partitions' end offsets | Another share, or another store's exporter, can have filled them again |
| Add replicas to an existing topic | librdkafka has no call for that |

**Cost.** The copy has about 40 bytes for each partition. Going on from it takes the right to read the traces' topic.

**Not covered.** The export now waits while an existing topic has one replica and the traces' topic more. A checkpoint in a header of the traces' own records would have needed no such rule, but every consumer would see it. If the exporter is killed while all replicas lose records, about a second of traces is repeated, or 10 s on a bucket. So is a last commit that got no answer.
See also [NE8](ne8-no-receipt-after-an-upgrade.md) and [NE9](ne9-checkpoint-topic-made-anew.md).

**Tests.** `export::kafka_topics`.
