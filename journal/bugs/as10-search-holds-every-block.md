# AS10. Errors whose spans lie in many old blocks take an assembler over its budget

**Status:** fixed

**Found by** an independent check of the assembly.

**How it showed.** A job of 114,400 spans in 200 files took an assembler of 64MiB to 163 MiB. With 900 files it was 878 of 488 MiB, and the output took 178 s.

**Cause.** A search held the description and the target of every block at once, about 1 kB each, and checked its memory only afterwards. Ticking the blocks off took time quadratic in a row's blocks.

**Fix.** A search describes and pulls its blocks a piece at a time, oldest first. A row's blocks are ticked off in one pass. The size of what is wanted counts the empty half of its map.

That left one case at 62 to 66 MiB. A profile showed the planner's summaries of blocks as the largest part of the heap, with 8.8 of 31 MiB, whatever the budget. They now get a sixteenth of a small one, and at least 80 for each stream.

**Cost.** Under a budget below about 130 MiB, old summaries are merged sooner. More rounds of calls for a search of thousands of blocks. It was not timed.

**What remains.** In one run each, the job took 58 of 64 MiB, and the traces of 20 spans took 57, where they had taken 109. Both had over 45 before the errors. The run with 900 files was not repeated.
One trace's postings and its list of blocks are still in memory whole, at a few dozen bytes a block.

**Tests.** The case AS10 in `lab/checks`. The planner's `the_summaries_take_a_sixteenth_of_the_smallest_budget`. `cost::a_search_through_ten_times_the_blocks_pulls_and_reads_ten_times_as_much` counts bytes, but not the steps of ticking blocks off.
