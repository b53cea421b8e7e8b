# PG6. Paging skips and repeats traces that get late errors

**Status:** fixed

**Found by** an independent check of the page in a browser.

**How it showed.** Of 20 traces, one was missed and one was listed twice.

**Cause.** A late error, or a further span of a held trace, can change the time of failure, and so carry a trace past the cursor.

**Fix.** The cursor says when its list was begun. Each server remembers the last 32,768 moves, and lists a trace that has moved since then at its earlier place. If it has forgotten some, or has started since, the reply has `may_skip`, and the page says so. Keeping a trace at its first time for ever was rejected: lists and counts would then disagree with the trace itself.

**Cost.** Up to 2 MB of memory for each family, and a lookup for each moved trace within a page.

**Tests.** In `cargo test -p etg --test program`: `query::paging::a_late_error`, `query::paging::the_page`.

**What remains.** Two servers learn of a move at slightly different times. That does not set `may_skip`.

**The same elsewhere.** A sampled trace that failed between two pages was missed or repeated too, as its removal was not noted as a move. `a_sampled_trace_that_fails_between_two_pages_is_not_missed` shows that.
