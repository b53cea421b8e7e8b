# NS11. A collector that starts beside a paused broker does not wait for it

**Status:** open

**Found by** an independent check of the fix of NK1.

**How it showed.** The only collector restarted while a producer's transaction coordinator was paused. Over 510 of 690 traces were partial and unmarked.

**Cause.** Only a collector's memory has the brokers that Kafka has dropped.

**Tests.** The case NS11 is an expected failure.
