# NE9. A checkpoint topic that is made anew by hand does not start the export over

**Status:** fixed

**Found by** an independent check of the fixes of the exporters and `etg cat`.

**How it showed.** The topic was deleted and created again while no exporter ran. 0 of 100 traces were sent again, and an error was logged. 57fcce70 sends all.

**Cause.** [CO3's fix](co3-checkpoints-on-one-disk.md) took an empty topic for one that has lost its records. Only the topic's ID tells the two apart.

**Fix.** The checkpoint's copy in the store has the topic's ID, and is void for a topic with another. The ID is read through librdkafka's C interface (`kafka/topic_id.rs`). The collectors' client can read it too, but does not take every setting that an exporter does.

**Cost.** One more request for each session, and one block of unsafe code.

**Tests.** `export::kafka_topics::a_checkpoint_topic_that_is_made_anew_by_hand_has_everything_sent_again`, and the case NE9.

**What remains.** Brokers before Kafka 2.8 have no such IDs.
