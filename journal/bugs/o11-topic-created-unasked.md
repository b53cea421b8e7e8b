# O11. The Kafka exporter creates a missing topic

**Status:** fixed

**Found by** an independent check against a broker with Kafka's defaults.

**How it showed.** An exporter was started before its topic. The broker made one with a single partition, and the traces went there.

**Cause.** For librdkafka's producers and admin clients, asking for a topic's metadata creates it. The tests' broker had that turned off.

**Fix.** All the exporter's clients have `allow.auto.create.topics=false`. It waits for the topic, and the log and the status say so.

**Cost.** Whoever relied on that must create the topic, as the manual has always said.

**Test.** `export::kafka_topics::it_waits_for_its_topic_and_makes_the_checkpoints_as_durable_as_that`.
