# NB4. `recent/ID` says "trace not found" until the server has opened the store

**Status:** fixed

**Found by** an independent check of the clients and connectors.

**How it showed.** A server that started while the bucket was down answered 404 for an acknowledged trace.

**Cause.** Those routes were outside the check for readiness.

**Fix.** They answer 503 instead of 404 until the index has caught up, as other lookups do.

**Cost.** None.

**Tests.** In `cargo test -p etg --test program`: `query::recent::no_trace_is_denied`.
