# NS11. A collector that starts beside a paused broker does not wait for it

**Status:** fixed from Kafka 4.0 on, and before that for bootstrap brokers

**Found by** an independent check of the fix of NK1.

**How it showed.** The only collector restarted while a producer's transaction coordinator was paused. Over 510 of 690 traces were partial and unmarked.

**Cause.** Only a collector's memory had the brokers that Kafka has dropped. A collector that was not asked for a minute forgot them too.

**Fix.** Before its first answer, and after such a rest, a collector asks Kafka for the fenced brokers (KIP-1073), and calls those too. An older Kafka cannot tell, so there it calls the bootstrap brokers that are not listed.

**Option that was not taken.** To keep the absence in the plans would miss a broker that falls silent while all of `etg` is down.

**Cost.** A start of all collectors waits 60 s beside any fenced broker whose address neither answers nor refuses, however long it has been gone. One whose name no longer resolves is left out. To unregister a broker that was removed for good avoids the wait.

**What remains.** Before Kafka 4.0, a dropped broker that is not among the bootstrap brokers stays unknown. The way for those versions has not run against such a broker.

**Tests.** `program`'s `kafka::absent_broker::a_collector_that_starts_after_kafka_has_dropped_a_silent_broker_waits_for_it`, and the check NS11.
