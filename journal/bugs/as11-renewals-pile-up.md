# AS11. Traces that keep gaining late spans cost more with every window

**Status:** much reduced in version 14, but the cost still grows

**Found by** an independent check of the assembly.

**How it showed.** At 10,000 late spans a second in 4,000 traces, the assembler's CPU rose from 0.16 to 1.2 cores in six minutes. At 40,000 a second, other traces waited 15 s.

**Cause.** Each window added a `Renewed` record for each such trace, and every lookup decodes all of a trace's records of the last day.

**Fix.** The watch's [horizon](as1-watch-ends-early.md) moves in steps of an eighth of the lookback, so a second renewal within a step changes nothing. None is made any more. With the defaults that is one in 38 s, where it was one in 0.4 s.

**Cost.** None.

**What remains.** Renewals still add up, about ninety times more slowly, so traces that all live for nine hours would show the same. Merges could drop all but the newest, but a repair reads the merged files for older windows, and needs the renewals of that time.

**Tests.** The table's `a_trace_that_gains_a_late_span_in_every_window_is_renewed_a_few_times_in_a_lookback`. `horizons::a_trace_that_keeps_gaining_late_spans_loses_none_between_its_renewals` guards the watch.
