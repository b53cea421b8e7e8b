# KE7. With a policy for slow traces, all output stalls for 2 s once in a reach

**Status:** the cause is fixed, as the simulator shows. No valid run has timed the wait since.

**Found by** the times of the steps in `target-policies` at 2M spans/s.

**How it showed.** Every 6.6 s, deciding took 1.7 to 2.1 s in place of 0.1 s, and the next five windows were slow too. Error traces waited up to 10.9 s. Collectors inflated 0.67 of all spans for searches that a step was waiting for.

**Cause.** A slow trace of short spans is found by [comparing times with the whole lookback](po4-slow-trace-of-short-spans.md). That is costly, so it is done once in a reach, in the very window that begins to own those blocks. The first spans of many such traces were owned by then, and their rows were due at once.

**Fix.** Each window in between compares the blocks that it admits with those that are not owned yet. A trace that turns slow within a reach then has its row before its first span is owned. The full comparison stays, so the same traces are kept.

**Cost.** A further call to the collectors in most steps, and 15 windows' times where the full comparison has 750. Plans of earlier versions are left as they were, so that their parts can be repaired.

**Tests.** `sampled::a_trace_that_turns_slow_within_the_reach_needs_no_search` in the simulator.
