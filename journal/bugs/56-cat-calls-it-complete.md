# 56. `etg cat` called a trace complete that has a late record

**Status:** fixed

**How it showed.** It drew "✓ Complete", where `etg show` and the page named the late spans. With a filter, nothing hinted at them.

**Cause.** It read only the traces, and a late record comes after its trace.

**Fix.** For the tree format, a second reader goes through the late records first. A late record of a trace that was already drawn gets a
warning.

**Cost.** With a reach in time, the tree format reads the store twice, and prints its first trace only after the first reading. The other
formats are unchanged.

**Tests.** `cargo test -p etg --test program cat_calls_no_trace_complete`
