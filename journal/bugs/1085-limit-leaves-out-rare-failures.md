# 1085. A small `--export-limit` leaves out rare failures as often as frequent ones

**Status:** partly fixed

**How it showed.** The limit was 250 spans a second, and dozens of kinds of failure asked for somewhat more. One further kind failed once every 5 s. Of its traces, 8 of 27 and 3 of 22 were left out, also far from any fault.
Of the frequent kinds, 28% and 20% were. Meanwhile 13% and 16% of the sampled traces passed, which should get only what errors leave.

The limit also puts a probability into the `tracestate` of some traces, error traces too. Counts by those are too low: 972 for 1,170 error traces, and 154 for 952 sampled ones.

**Cause.** A shard judged a kind by its last 2 s, in which it had seen most kinds once or not at all. So nearly all were chosen, and the shard's debt then turned them away at random, and without a probability.

**Fix.** A small demand is averaged over two minutes, and a kind below an equal share passes whatever the level is. The debt lowers the level, and the rarest kinds may owe the most.
In a model, 93% of a rare kind passed before, and as many with the debt in the level alone. The longer average alone made that 87%, the equal share 99%, and the graded debt all of it, or 99.7% on three shards.

**What is left.** A first fix let every rare failure pass in two runs. In a third, all assemblers were cut off for 22 s, and five rare failures were left out. The three that the report names were in that backlog.

**Test.** `a_rare_kind_passes_among_many_that_exceed_the_limit_only_together`, and `lab/checks/receivers/run ETG limit-workers limit-resharded`.
