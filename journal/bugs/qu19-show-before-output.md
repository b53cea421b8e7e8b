# QU19. `etg show` draws nothing of a failing trace that is not output yet

**Status:** fixed

**Found by** an independent check of the page and its alerts.

**How it showed.** It said `waiting`, with no spans, while the page drew both.

**Cause.** It searched the streams only to learn a trace's state, and the plans had already told that.

**Fix.** It also reads such a trace from the lookback, and never all of the streams for it.

**Tests.** `show_draws_a_failing_trace_that_is_not_output_yet`, and the case QU19.
