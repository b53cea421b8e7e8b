# PO4. `--keep-slower-than` misses slow traces of short spans

**Status:** fixed from version 14 on

**Found by** an independent check of the policies.

**How it showed.** At 2 s, none of 50 traces was kept whose message waited 40 s in a queue. At 1 min, none of 50 jobs of 70 s was. A `latency` policy did the same.

**Cause.** The times of a trace's spans were compared only over the `decision_wait`, by default 30 s.

**Fix.** They are also compared over the whole lookback. Doing that in every window would read ten times as much as before. So the planner puts it off until a window owns a block that has not been compared, and that window
compares all admitted plans at once (`TablePlan::compares`). That is once in a reach, and before any of those traces could be released.

**Cost**, with such a policy and the default times. These figures are computed, not measured. A shard keeps ten times as many times, at 13 bytes for each trace in each record, in a temporary file if need be. It reads about two thirds more
of them. The first version of this fix cost far more: see [NP8](np8-slow-policy-delays-errors.md).

**Test.** `sampled::a_slow_trace_is_found_as_far_back_as_the_lookback` kept neither trace before.

**What remains.** Spans that are over a lookback apart are not compared, nor are those that a short log has dropped. With a reach in lines, only spans within the reach are.
