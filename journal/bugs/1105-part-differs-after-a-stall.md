# 1105. A part that is made again has another digest

**Status:** fixed. Since version 16, [a trace is marked where the input cannot tell](kb12-lost-postings-beside-fast-clocks.md)

**Found by** the simulator.

**How it showed.** The fresh seed 28077000028 broke `parts_are_reproducible`. It has a long stall of a stream, damaged tables and many takeovers. A trace that lacked spans from before its lookback was output unmarked, and the rebuilt part had the mark.

**Cause.** All spans of the trace came from a clock that was ahead, so they seemed newer than the forgotten spans. It was looked up in the [expired postings](620-copy-hides-the-lookback.md) all the same, but its table had lost those.
In that case only a trace that seemed old by a *right* clock was marked.

**Fix.** The plans say how late the forgotten spans of clocks that are ahead had ended. Without the postings, a trace is now also marked if one of its spans began shortly before that, within the time that they would have covered.

**Options not taken.** Marking every trace that is looked up would mark all traces once any host is an hour ahead, as in the frozen `fast_clock_beside_damaged_tables`.

**Cost.** While a table lacks postings whose blocks are gone too, and some host is ahead by more than a lookback but less than about two, whole traces of other hosts are marked.

**Tests.** The frozen `part_differs_after_a_long_stall`, which was a known failure.

**A second clock.** The plans know only the clock that is furthest ahead, so a table without its postings missed a trace whose spans all came from one that was ahead by much less. But no span enters before it has ended, so a prompt span shows its own clock's lead.
The trace's start is now also compared with that lead taken off. A trace with right clocks has no lead, and gets no further mark. The test is `marks::a_second_clock_that_is_ahead_hides_no_loss_…`.

**What remains.** A repair is [no longer affected](361-repair-beside-damaged-tables.md). But the resent spans may be the only ones from the second clock. Take a root from a clock that is 38 s ahead, which enters at 20 s and again at 55 s, and a root from a clock that is 3 s ahead, which enters once at 55 s.
Without the postings and the blocks of 20 s, both have the same bytes at the same time, and only the first trace has lost a span. Marking both fails `fast_clock_beside_damaged_tables`, and marking
neither fails `marks::nor_does_a_second_clock_that_only_the_resent_root_has`, which is a known failure. The seed 389109190139 is the cost above: the trace began at 48.2 s, and a forgotten span from a fast clock had ended at 49.2 s. It is frozen as the known failure
`clock_ahead_marks_a_whole_trace_beside_damaged_tables`. Only a second copy of the postings would decide both.

Two more rules were weighed on paper. Marking any trace with a span that has ended after it entered passes the script, but not if the root is resent 3 s later, when it shows no lead at all.
And the plans have the last end in each lost block, which could rule out that a span was there. But one fast clock in every block makes that true of no trace.
