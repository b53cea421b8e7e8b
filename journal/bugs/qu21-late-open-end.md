# QU21. A trace stays complete when a late span shows that its parent is missing

**Status:** fixed

**Found by** an independent check of the page.

**How it showed.** The page, its list and `etg show` said `complete`.

**Cause.** The spans were not looked at if the trace had no open end at its output.

**Fix.** They are looked at whenever it has late spans, also for the name of a download.

**Cost.** Such a download reads its trace twice.

**Tests.** In `cargo test -p etg --test program`: `query::late::a_late_span_without_its_parent`.

**A trace that is too large to load** stayed "Complete" beside a late orphan. Marking every such trace with late spans as `too_large_to_hold` was written and dropped: it gives whole jobs a mark with a false reason,
which `etg cat` does not have. Now the IDs of all its spans are read, without keeping the spans. That costs a reading of its late records at each merge. The test is `a_late_orphan_that_is_not_loaded_leaves_no_trace_complete`.

That found only missing parents. The same reading now keeps the IDs of the late calls too, and looks for their server spans. The test is `a_late_call_that_is_not_loaded_…`.

**What remains.** It reads only up to a span for each 200 bytes of `--memory`.
