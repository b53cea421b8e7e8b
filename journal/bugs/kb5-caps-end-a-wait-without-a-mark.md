# KB5. Caps ended a wait without a mark

**Status:** open for a silent broker. Fixed for a deposed one, a slow follower, and copies that have shown a long round

**Found by** a review of [the caps](../caps.md), and shown by an independent check of its leads.

**How it showed.** A producer with a timeout of 110 s hung at a paused broker, and 1,056 of about 1,320 traces were partial.
A file's copy stood still for 38 s and then for 92 s, while the original's collector was down, and 503 of 1,500 were. None had a mark.

**Cause.** A silent broker was given up 60 s after Kafka had dropped it. A copy counted as behind by only its last round.

**Fix.** A follower that is catching up is awaited for five minutes, as a deposed leader was, in place of 4 s. By default librdkafka gives a record up then.
The planner marks the traces of any outage of a topic that has lasted about that long (`planner/src/cuts.rs`), so neither cap needs a signal of its own.
While a copy is out of reach, time stands still with a copy that has shown a long round (`leader/src/standstills.rs`).

**Tried, and taken back.** Awaiting a silent broker for five minutes too, which is the longest that librdkafka can wait for a request. All traces were then whole, with timeouts of 110 s and 170 s.
But a broker's lost machine stopped the output for that long, and `kafka::broker_loss::pausing_one_broker_of_three_…` rightly failed.

**Left to try.** Keep the 60 s, and mark the traces from then until five minutes while the broker stays silent. Collectors must report that with the ends. The outage's length alone would also mark minutes of whole traces after a broker has returned.

**Cost.** Any outage of a topic of about five minutes marks its traces.
A quiet file whose copy has lately stood still holds the output up while the other machine is down, until that is taken off the list of collectors.

**What remains.** A producer with a timeout of over 60 s at a silent broker is waited for only by `--sender-retry`. The test of that in `roll_call` is expected to fail.
A copy whose first long standstill begins after the original is out of reach looks like a quiet file, and a new leader has not seen earlier rounds.

**Tests.** `writable` in `etg-kafka`, `cuts::tests::an_outage_of_a_topic_that_has_outlasted_the_wait_for_its_producers_marks_its_traces`, and the script `copies::traces_wait_for_a_copy_whose_round_is_longer_than_its_last`.
