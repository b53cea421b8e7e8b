# QU21. A trace stays complete when a late span shows that its parent is missing

**Status:** fixed

**Found by** an independent check of the page.

**How it showed.** The page, its list and `etg show` said `complete`.

**Cause.** The spans were not looked at if the trace had no open end at its output.

**Fix.** They are looked at whenever it has late spans, also for the name of a download.

**Cost.** Such a download reads its trace twice.

**Tests.** In `cargo test -p etg --test program`: `query::late::a_late_span_without_its_parent`.

**What remains.** A trace that is too large to be loaded whole keeps the state that it was output with.
