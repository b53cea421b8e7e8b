# AS10. Errors whose spans lie in many old blocks take an assembler over its budget

**Status:** much reduced, but one of its two cases still exceeds the smallest budget

**Found by** an independent check of the assembly.

**How it showed.** A job of 114,400 spans in 200 files took an assembler of 64MiB to 163 MiB. With 900 files it was 878 of 488 MiB, and the output took 178 s.

**Cause.** A search held the description and the target of every block at once, about 1 kB each, and checked its memory only afterwards. Ticking the blocks off took time quadratic in a row's blocks.

**Fix.** A search describes and pulls its blocks a piece at a time, oldest first. A row's blocks are ticked off in one pass. The size of what is wanted counts the empty half of its map.

**Cost.** More rounds of calls for a search of thousands of blocks. It was not timed.

**What remains.** In one run each, the job took 62 of 64 MiB, and 5,721 traces of 20 spans took 66, where they had taken 109. Both had over 50 before the errors. The run with 900 files was not repeated.
One trace's postings and its list of blocks are still in memory whole, at a few dozen bytes a block.

**Tests.** The case AS10 in `lab/checks`. No test counts the work.
