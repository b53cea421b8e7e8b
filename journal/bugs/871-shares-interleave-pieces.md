# 871. With `--shares`, other records lie between the pieces of a trace in Kafka

**Status:** open, and stated as a limit

**How it showed.** A consumer that joined consecutive fragments, as the manual allowed, got a request that could not be decoded. Joined by their key, all 5,731 traces of the next run were there exactly once.

**Cause.** Each share is a producer of its own, and all write to the same partitions.

**Why it stays.** Partitions go by Kafka's hash and parts by ours, so with one share for each partition every share would read everything. Without `--shares`, records stay consecutive.

**Test.** `lab/checks/streams/run ETG exporters-shared seed=383628`.
