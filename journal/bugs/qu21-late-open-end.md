# QU21. A trace stays complete when a late span shows that its parent is missing

**Status:** fixed

**Found by** an independent check of the page.

**How it showed.** The page, its list and `etg show` said `complete`.

**Cause.** The spans were not looked at if the trace had no open end at its output.

**Fix.** They are looked at whenever it has late spans, also for the name of a download.

**Cost.** Such a download reads its trace twice.

**Tests.** In `cargo test -p etg --test program`: `query::late::a_late_span_without_its_parent`.

**What remains.** A trace that is too large to be loaded whole keeps the state that it was output with.

**Tried for a trace that is too large to load.** It stays "Complete" beside a late orphan, which `a_late_orphan_that_is_not_loaded_leaves_no_trace_complete` shows as a known failure. Marking every such trace with late spans as `too_large_to_hold`
was written and dropped: it gives whole jobs a mark with a false reason, which `etg cat` does not have. A fix must read the IDs of all spans without keeping the spans.
