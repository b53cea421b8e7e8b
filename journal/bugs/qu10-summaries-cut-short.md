# QU10. Jaeger's `trace-summaries` is cut short in silence

**Status:** fixed

**Found by** an independent check of the page.

**How it showed.** It gave 43 of 100 traces of 500 spans, with status 200.

**Cause.** It kept all traces in memory, and dropped the notice that it had stopped at the limit.

**Fix.** Each trace is summarised as it is loaded, and its `spanCount` includes spans that were left out. A search that stops early fails, as the reply has no place for a warning.

**Cost.** A search that takes over 5 s gets an error instead of a part of its answer.

**Tests.** In `cargo test -p etg --test program`: `query::caps::summaries`.
