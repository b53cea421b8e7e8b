# AS2. A delayed late span does not renew the watch

**Status:** fixed in version 14

**Found by** an independent check of the assembly.

**How it showed.** A delayed span came 305 s after its trace's output, and made a late record. A prompt span followed 3 s later, and was lost.

**Cause.** Only a trace that was still watched was renewed. That was on purpose: a further error skips the search of its lookback for a watched trace, so a bare renewal would have hidden the spans that came while nothing watched.

**Fix.** A delayed entry of a trace that is not watched has the lookback searched, as a further error does, and then renews the trace. A mere copy renews too, or each window of a replay would search again.

**Cost.** One search for each such trace, and one record. The late record may have spans from the lookback before the delayed one, which were not owed.

**Tests.** `horizons::a_delayed_span_has_its_trace_watched_for_another_lookback` failed before. `a_delayed_span_does_not_hide_the_lookback_of_a_further_error` guards the search. The checker `no_span_lost_within_the_lookback` now owes every
span within a lookback of a late one. `late::a_healthy_span_that_is_delivered_after_the_lookback_is_a_late_record` had demanded the loss. Its delayed span now comes earlier, so that the prompt one is really out of reach.
