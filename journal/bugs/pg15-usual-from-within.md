# PG15. Slow blames an unchanged span

**Status:** fixed

**Found by** an independent check of the page in a browser.

**How it showed.** Every query gained 400 ms, and a span that always varied was blamed.

**Cause.** Usual times were learned from requests of the incident that had stayed below the threshold.

**Fix.** They are learned from before it. Only an entry point without earlier traces falls back on later ones.

**Tests.** `a_cause_that_slows_every_request_is_blamed_and_not_the_span_that_varies`, and the case PG15.
