# KB14. A sampled trace that fails after the export limit is sent twice

**Status:** fixed in version 16

**Found by** an independent check of the known bugs' leads.

**How it showed.** The limit had left out half of a slow trace's 10,001 spans, and the trace failed after the lookback. The backend got 5,001 spans twice.

**Cause.** The table records each span that the limit leaves out, but looked that up only for the spans which a row had pulled and remembered. For taken spans, for giant traces and for early pieces it gave up, and flagged nothing as repeated.

**Fix.** A span counts as repeated if it was output and has no such record. Both keys are looked up together, for every span that is about to be written, wherever it has come from. That replaces the special cases.

**Cost.** Such a trace looks up twice as many keys.

**Test.** The script `keeping::a_failure_after_the_lookback_sends_just_what_the_limit_has_left_out`. The checker `a_resent_trace_repeats_no_span` has lost its excuse for this.
