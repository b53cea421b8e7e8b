# NZ4. With both checkpoints damaged, the span metrics fall in silence

**Status:** fixed

**Found by** an independent check of the operator's tools.

**How it showed.** The totals went from 6,552 to 1,266, with 0 uncounted.

**Cause.** Counting begins again at the oldest plan that retention has kept.

**Fix.** All spans before that plan count as uncounted. That includes any from before the span metrics were turned on.

**Tests.** `span_metrics::spans_whose_totals_are_lost_count_as_uncounted`.
