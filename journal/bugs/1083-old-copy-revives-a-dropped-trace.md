# 1083. A request that is sent again after the lookback brings back a part of a dropped trace

**Status:** fixed

**How it showed.** One span of a healthy trace matched a policy, and another matched `drop`, so it was rightly not kept. The request with the first span was sent again 58 to 95 s later, with a lookback of 45 s.
Its spans then came out as a sampled trace, marked `delivered_late`, and were exported. That happened to 31 traces in two runs. Traces that had been kept were not doubled by such copies.

**Fix.** 14bfe048.

**Tests.** `sampled::a_dropped_trace_stays_dropped_beyond_the_lookback`, and `lab/checks/receivers/run ETG policies-workers standby-workers`.
