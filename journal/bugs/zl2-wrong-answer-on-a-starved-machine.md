# ZL2. The incident fails its check on a starved machine

**Status:** open

**Found by** `etg-lab bench target-incident --seconds 36 --seed 7200`, on a host that took much of the machine's time.

**How it showed.** With fcd142e4 and with 8427e397, all traces reached the backend, after up to 111 and 95 s. The benchmark called both answers wrong. Its list of reasons was not kept.

**Cause.** Not traced. 25 and 5 requests had failed, so traces were perhaps partial.

**Fix.** None yet.

**Cost.** None.

**Tests.** None.
