# 90. Good traces that are output with a burst of refused ones reach the OTLP backend late

**Status:** fixed

**How it showed.** An independent check of the fix of bug 3 sent ten good traces in one request with a burst that the backend always refused.

**Cause.** A refusal does not say which trace is to blame, so the exporter halves the batch. After 64 refusals in a row, or 16 that ask for a retry, it sets the
remainder aside and rests 100 ms for each. That spares a backend that refuses everything. But it rested just as long while the backend accepted every new trace.

**Fix.** While the backend has accepted something of the last new batch, or since, the exporter sends what has never failed alone without a rest. Traces that
have failed alone keep their backoff, and a `Retry-After` is still obeyed. The number of requests cannot be made small: to find one good trace among n bad ones
may take n, and halving takes about twice that. A backend that has accepted nothing still gets its rests, as it cannot be told from one that is down.

**Cost.** A backend that fails just after it has accepted a batch gets retries without a rest until the next new batch, and at most two for each waiting trace.

**Tests.** `cargo test -p etg --test program wait_for_no_needless_rest`.
