# 5. `etg up --forward-to` exited with 0 before it had forwarded

**Status:** fixed

**How it showed.** On streams that end, a healthy backend got none of 1,312 traces.

**Cause.** The run ended as soon as the store was finished, and stopped its exporter with the nodes.

**Fix.** `etg up` waits until the exporter has sent the finished store, and fails if the exporter does.

**Cost.** A run whose backend cannot be reached waits for it, until it is interrupted.

**Tests.** `cargo test -p etg --test program a_run_that_ends_succeeds_only_once`
