# NK7. If the topic grows, a trace's pieces go to different partitions

**Status:** fixed

**Found by** an independent check of the exporters.

**How it showed.** It happened to 1 or 2 of 30 large traces, while partitions were added often.

**Cause.** Without shares, the client chose a partition for each record.

**Fix.** The exporter awaits the acknowledgement of a split trace's first record, and sends the others to its partition. Computing the partition itself would ignore a `partitioner` that the user has set.

**Cost.** One round trip to the brokers for each trace that is larger than a record.

**Tests.** `export::kafka_topics::the_pieces_of_a_trace_stay_in_one_partition_while_the_topic_grows`, and the case NK7.
