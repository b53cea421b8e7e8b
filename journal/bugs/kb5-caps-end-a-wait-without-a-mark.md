# KB5. Caps ended a wait without a mark

**Status:** fixed for silent and deposed brokers, and for copies that have shown a long round

**Found by** a review of [the caps](../caps.md), and shown by an independent check of its leads.

**How it showed.** A producer with a timeout of 110 s hung at a paused broker, and 1,056 of about 1,320 traces were partial.
A file's copy stood still for 38 s and then for 92 s, while the original's collector was down, and 503 of 1,500 were. None had a mark.

**Cause.** A silent broker was given up 60 s after Kafka had dropped it. A copy counted as behind by only its last round.

**Fix.** A silent broker is awaited for five minutes, as a deposed one was, and so is a follower that is catching up, which had 4 s. librdkafka cannot be set to wait longer for a request, and by default gives a record up then.
The planner marks the traces of any outage of a topic that has lasted about that long (`planner/src/cuts.rs`), so no such cap needs a signal of its own.
While a copy is out of reach, time stands still with a copy that has shown a long round (`leader/src/standstills.rs`).

**Option that was not taken.** Keeping the 60 s, and marking all traces from then until five minutes. That is prompt, but leaves traces partial that can be whole, and loses the missing lines for good.

**Cost.** A broker's machine that vanishes without closing its connections stops the output for five minutes instead of one, and marks the traces of that time. So does a start of all collectors beside it, until it is unregistered.
A quiet file whose copy has lately stood still holds the output up while the other machine is down, until that is taken off the list of collectors.

**What remains.** A copy whose first long standstill begins after the original is out of reach looks like a quiet file, and a new leader has not seen earlier rounds.

**Tests.** `roll_call` and `writable` in `etg-kafka`, `cuts::tests::an_outage_of_a_topic_that_has_outlasted_the_wait_for_its_producers_marks_its_traces`, and the script `copies::traces_wait_for_a_copy_whose_round_is_longer_than_its_last`.
