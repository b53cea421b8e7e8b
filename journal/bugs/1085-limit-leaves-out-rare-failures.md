# 1085. A small `--export-limit` leaves out rare failures as often as frequent ones

**Status:** fixed from version 14 on

**How it showed.** The limit was 250 spans a second, and dozens of kinds of failure asked for somewhat more. One further kind failed once every 5 s. Of its traces, 8 of 27 and 3 of 22 were left out, also far from any fault.
Of the frequent kinds, 28% and 20% were. Meanwhile 13% and 16% of the sampled traces passed, which should get only what errors leave.

The limit also puts a probability into the `tracestate` of some traces, error traces too. Counts by those are too low: 972 for 1,170 error traces, and 154 for 952 sampled ones.

**Cause.** A shard judged a kind by its last 2 s, in which it had seen most kinds once or not at all. So nearly all were chosen, and the shard's debt then turned them away at random, and without a probability.

**Fix.** A small demand is averaged over two minutes, and a kind below an equal share passes whatever the level is. The debt lowers the level, and the rarest kinds may owe the most.
In a model, 93% of a rare kind passed before, and as many with the debt in the level alone. The longer average alone made that 87%, the equal share 99%, and the graded debt all of it, or 99.7% on three shards.

**Two more causes.** That fix still judged a kind by its last 2 s on the logical clock. After all assemblers were cut off for 22 s, one window had all that time's traces, and a rare kind looked like a flood: in a model 1 of 5 passed.
And the long average kept sampled traces out for minutes after a storm: 0 of 60 passed from 16 to 46 s after it. [Claims](../exporting-sampled-traces.md#rare-failures-in-a-backlog) fix both.

**On eight shards** a kind at two thirds of an equal share still lost 6 of 32 traces in a backlog, and the test had been made milder there. Version 14 gives a backlog [its real time](po1-backlog-is-thinned.md), and protects every kind below
an equal share, not only those of a few traces. That test has its first strength again, and passes. A shard still judges alone, so a kind that near to a share can lose a trace by chance: 7 of 4,960 spans in a model of three shards.
Counts by `th` are up to 4% too low where a shard's credit is a few traces.

**Test.** `a_rare_kind_passes_among_many_that_exceed_the_limit_only_together`, `a_rare_kind_passes_in_a_backlog_for_which_the_clock_has_stood_still`, `sampled_traces_pass_again_soon_after_a_storm_of_errors`,
and `lab/checks/receivers/run ETG --seed 353056023 plants-limit limit-workers limit-resharded`.
