# O9. The Collector's `kafka` receiver gets traces twice

**Status:** the manual is corrected, and the behaviour stays

**Found by** an independent check of the tools around `etg`.

**How it showed.** After a kill of the exporter, Kafka had each of 4,000 traces committed once, and the Collector passed 40 on twice.

**Cause.** That receiver reads aborted records, and has no setting for the isolation level in 0.165. The manual named it right after the promise of exactly once.

**Fix.** The manual says that it gets traces at least once. No producer can hide aborted records from such a consumer.

**Tests.** The case O9 is expected to fail.
