# SD4. Partial cuts between nodes cost reads and a few seconds

**Status:** partly fixed

**Found by** the simulator, with the fresh seeds 3326072000122, 3329931000122, 3199931000091 and 285072000112.

**How it showed.** In the first three, two assemblers could not hear each other for minutes, and one read the same plan up to 14 times. In the last, the leader was cut off from six of eight collectors, and a trace came out 7 s after its hold had ended. All output was right.

**Cause.** An assembler that cannot hear the leader goes by the store, and led once no new plan had appeared for 0.7 s. On quiet streams that happens between any two plans, and each new leader reads the plans of the lookback and takes all shards over.
In the last seed, the leader found the six silent one after another, which took 2.6 s. So long a time without a reader counts as an outage, after which traces wait for producers' retries.

**Fix.** The loser of a race waits twice as long each time, up to 5.6 s, for as long as some assembler stays unheard. When one collector falls silent, all are probed at once, and so are all assemblers when the leader's answer is late.

**What is left.** The six are now found after 0.95 s, and the trace is as late as before. The guess is that no collector within reach has watched the streams, so none can vouch for the gap. That was not traced.

**Cost.** If a leader fails while its successor could not hear it, traces wait up to 5 s longer. Each assembler probes all collectors about once a second while some keep falling silent.

**Tests.** The frozen `assemblers_that_cannot_hear_each_other_take_turns`, and the scripted `an_assembler_that_cannot_hear_the_leader_of_quiet_streams_takes_few_turns` and `a_standby_that_falls_silent_with_the_leader_costs_little_more_time`.
The frozen `leader_is_cut_off_from_six_collectors` is a known failure.
