# 920. Acknowledgements that are never slow enough to be a fault throttle a Collector, and its spans come late

**Status:** fixed

**How it showed.** `target-sale` at 1M spans/s gave 2 late spans of unmarked traces, and a longest wait of 13.2 s. Its slowest request was accepted 5.4 s after it was due, although no append took over 1.3 s. At 2M that reached 8.9 s.
About half of all runs were like that.

**Cause.** A Collector has ten requests in flight. With 200,000 spans/s in full batches, it needs acknowledgements within 0.41 s on average. A busy receiver gathered for 0.25 s and wrote for 0.15 s, so the Collector's queue grew
with each slow write and never shrank. The receiver holds time back for such a queue only while it counts itself as saturated, which took an append of 0.85 s.

**Fix.** A batch with four large requests of one connection is written after 100 ms. And a receiver is saturated whenever a sender has ten requests in flight.

**Cost.** A receiver with such a Collector writes about two more segments a second.

**Tests.** `a_collector_with_a_backlog_delivers_half_a_million_spans_a_second`, `a_sender_with_all_its_requests_in_flight_holds_time_back_though_none_is_slow`.
