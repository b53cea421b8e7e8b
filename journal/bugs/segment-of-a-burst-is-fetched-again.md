# A segment of a burst is fetched more than three times

**Status:** open

**Found by** the simulator's `log::a_burst_on_a_slow_bucket_keeps_the_waits_and_is_not_read_again`, which is a known failure.

Collectors with small caches fetch one segment 3.33 times, where three are allowed, and the whole log 1.70 times. No other checker objects, so it costs requests and no promptness.

The test has failed since the leader polls for [requests to keep traces](../keeping-by-id.md), although it makes none. Each poll draws a latency, which shifts all later ones.
If the simulated bucket answers those polls without a draw, the test passes. That would only hide what other latencies show, so it was not done. Why the segment is fetched again is not traced.
