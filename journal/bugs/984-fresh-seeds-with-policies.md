# 984. Fresh seeds with policies or span metrics fail in three ways

**Status:** open

None is traced. Repeat each with `etg-sim --seed`.

- 1119073200007 breaks `totals_are_exact`: a span counts twice. The log is erratic for 442 s, so the request's copy probably comes after the five minutes for which the leader remembers it. It failed at 1089c6f6 and passes just before 9ef0f650, without a fix.
- 2088073200006 breaks `an_expired_hold_is_marked_truthfully`: an error trace gets `hold_expired` without cause. The same seed without policies passes.
- 3009000000000 to 3009000000005 break `each_plan_is_read_few_times`: an assembler reads one plan up to 326 times while sampled traces expire.
