# AS15. With many streams and a long reach, traces wait far longer

**Status:** fixed

**Found by** an independent check of the assembly.

**How it showed.** With 400 files and a reach of 60 s, traces came up to 23 s after the reach. With 16 files it was 0.4 s.

**Cause.** The planner merged all but a stream's newest 64 summaries of blocks into equal shares of the lookback. A summary ripens only with its newest block, and a reach of 60 s has about 150 blocks.

**Fix.** Summaries within the reach are kept apart from the older ones. If they are too many, only those are merged that entered within a 63rd of the reach or less (`planner/src/history.rs`). The memory's bound is the same, and no version is needed.

**Options not taken.** Merging only what is owned would let the memory grow with the reach and with a backlog.

**Cost.** With over 256 streams, a trace still waits up to 1 s longer for each minute of the reach. In one run of the case on an overloaded machine, the longest wait beyond the reach was 5.6 s.

**Tests.** The planner's `merging_delays_no_block_by_more_than_a_fiftieth_of_a_long_reach`, and the case AS15 in `lab/checks`.
