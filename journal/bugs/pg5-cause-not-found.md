# PG5. A cause is not found in the words of the list

**Status:** fixed

**Found by** an independent check of the page in a browser.

**How it showed.** `"HTTP 503"` found nothing. Nor did `"connection refused"` find `ECONNREFUSED`.

**Cause.** Those words are derived from the spans, and only the spans were searched.

**Fix.** Text is also sought in the trace's reason and in the title of its group.

**Cost.** The group is worked out for each trace that such a search reads.

**Tests.** In `cargo test -p etg --test program`: `query::searches::a_cause`, `query::search_box::what_is_typed`.
