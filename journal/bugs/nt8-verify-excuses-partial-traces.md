# NT8. `etg verify` calls a partial trace right in a store that is in service

**Status:** fixed

**Found by** an independent check of the operator's tools.

**How it showed.** A trace had one of its two spans. On a running store, or after any retention, the command printed "right" and named nothing.

**Cause.** Whenever some output might be missing, it excused every span that was in no trace and no late record.

**Fix.** A span is owed once a later record of its stream has given its trace a span, so its absence is now a flaw. Other traces that lack spans are named as "not whole so far". So are all after retention or a gap, as an earlier trace with the same ID may have had those spans.

**Cost.** A running store in which a trace has lost spans to the lookback now fails the check, as a finished one always has.

**Tests.** `unfinished_output_is_not_excused_for_a_span_that_it_has_passed_over`, and the case NT8.
