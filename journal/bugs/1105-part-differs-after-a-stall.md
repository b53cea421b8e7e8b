# 1105. A part that is made again has another digest

**Status:** fixed in version 14

**Found by** the simulator.

**How it showed.** The fresh seed 28077000028 broke `parts_are_reproducible`. It has a long stall of a stream, damaged tables and many takeovers. A trace that lacked spans from before its lookback was output unmarked, and the rebuilt part had the mark.

**Cause.** All spans of the trace came from a clock that was ahead, so they seemed newer than the forgotten spans. It was looked up in the [expired postings](620-copy-hides-the-lookback.md) all the same, but its table had lost those.
In that case only a trace that seemed old by a *right* clock was marked.

**Fix.** The plans say how late the forgotten spans of clocks that are ahead had ended. Without the postings, a trace is now also marked if one of its spans began shortly before that, within the time that they would have covered.

**Options not taken.** Marking every trace that is looked up would mark all traces once any host is an hour ahead, as in the frozen `fast_clock_beside_damaged_tables`.

**Cost.** While a table lacks postings whose blocks are gone too, and some host is ahead by more than a lookback but less than about two, whole traces of other hosts are marked.

**Tests.** The frozen `part_differs_after_a_long_stall`, which was a known failure.

**What remains.** The plans know only the clock that is furthest ahead. A table without its postings still misses a trace whose spans all come from a second clock that is ahead by much less.
