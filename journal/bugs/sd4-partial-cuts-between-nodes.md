# SD4. Partial cuts between nodes cost reads and a few seconds

**Status:** open

**Found by** the simulator, with the fresh seeds 3326072000122, 3329931000122, 3199931000091 and 285072000112.

**How it showed.** In the first three, two assemblers could not hear each other for minutes, and one read the same plan up to 14 times. In the last, the leader was cut off from six of eight collectors, and a trace came out 7 s after its hold had ended. All output was right.

**Cause.** An assembler that cannot hear the leader goes by the store, and leads once no new plan has appeared for 0.7 s. On quiet streams that happens between any two plans, and each new leader reads the plans of the lookback. In the last seed, the leader finds the six silent one after another, which takes 2.6 s. So long a time without a reader counts as an outage, after which traces wait for producers' retries.

**Not tried.** A longer wait before leading would delay traces whenever that unheard leader really dies.

**Tests.** The frozen `assemblers_that_cannot_hear_each_other_take_turns` and `leader_is_cut_off_from_six_collectors` are known failures.
