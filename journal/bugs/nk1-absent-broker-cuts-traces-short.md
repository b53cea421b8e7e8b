# NK1 and NK2. A broker that the topic could do without cut traces short

**Status:** fixed, for producers with default timeouts

**Found by** an independent check of the connectors.

**How it showed.** NK1: one of three brokers was paused for 70 s, and a producer's request hung there for 63 s. About 570 of 860 traces were partial and unmarked. With lines, over 200 acknowledged spans were in no output.
NK2: a broker without a replica was killed, which was a producer's transaction coordinator, or followed another of its topics. Up to 121 of 408 traces were partial.

**Cause.** Time passed as soon as every partition could be written. That is evidence about the topic, and not about its producers.

**Fix.** With a reach in time, each query for the ends asks every broker (`kafka/src/roll_call.rs`). There are no ends while Kafka lists a broker that does not answer, nor for 60 s more if that broker has left its connections open.

**Options that were not taken.** These were rejected on paper.

- Adding 60 s in the sender model to each outage with a timeout in it. A pause of 2 s would then cost a minute, although the broker's return ends all hanging requests.
- Waiting for as long as a broker is silent. A machine that is gone for good would stop the output.
- Taking only a refused connection for a stopped broker. A pod's address vanishes with it, so each step of a rolling restart would cost a minute. A connection that the broker has closed counts too.

**Cost.** The loss of a broker's machine stops the output for about 70 s and then the producers' backoff, where it was 10 s and a shorter backoff. A killed broker without a replica costs about 10 s and that backoff, where it was nothing.
A start of all collectors beside a silent replica costs 60 s. Each query makes one small request to each broker.

**What remains.**

- A producer with a longer timeout is waited for only if `--sender-retry` declares the excess, which runs from the end of those 60 s. That declaration could at first only shorten a wait: with a timeout of 110 s and `--sender-retry 55s`, 1,064 of 1,397 traces were still cut. It now counts in full after an outage of 60 s (`declared_retry` in `etg-senders`). Nothing shows such a producer, and a mark for its sake would fall on the whole traces of every lost broker. Nor is one waited for that first writes to the silent broker after Kafka has dropped it.
- Before Kafka 4.0, collectors that all start after a silent broker was dropped [may not know of it](ns11-restart-beside-a-paused-broker.md).
- A live broker that stalls only another topic goes unseen.

**Tests.** `program`'s `kafka::absent_broker`, `roll_call` in `etg-kafka`, and the checks NK1 and NK2.
