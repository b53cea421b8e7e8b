# 871. With `--shares`, other records lie between the pieces of a trace in Kafka

**Status:** fixed

**How it showed.** A consumer that joined consecutive fragments, as the manual allowed, got a request that could not be decoded. Joined by their key, all 5,731 traces of the next run were there exactly once.

**Cause.** Each share is a producer of its own, and all wrote to the same partitions.

**Fix.** The shares of an export to Kafka divide the topic's partitions. The price is that each reads all of the output: see [the options](../parallel-export.md#shares-of-a-kafka-topic).

**Test.** `export::shares::the_records_of_a_trace_are_consecutive_in_the_partition_of_an_undivided_export`, and `lab/checks/streams/run ETG exporters-shared seed=383628`.
