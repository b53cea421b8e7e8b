# 90. Good traces that are output with a burst of refused ones reach the OTLP backend late

**Status:** open
**Known issue:** If a backend refuses hundreds of traces that were output together, `etg export otlp` is slow to find the good ones among them: 8 s among 300 that get a 500, 48 s among 300 that get a 503, and minutes among 3,000. Later traces do not wait, and nothing is lost while retention keeps the traces. Mend what makes the backend refuse them.

**How it showed.** An independent check of the fix of bug 3 sent ten good traces in one request with a burst that the backend always refused.

**Cause.** A refusal does not say which trace is to blame, so the exporter halves the batch. After 64 refusals in a row, or 16 that ask for a retry, it sets the
remainder aside and rests 100 ms for each. That spares a backend that refuses everything. But it rests just as long while the backend accepts every new trace.

**Fix.** Not tried. The number of requests cannot be made small: to find one good trace among n bad ones may take n, and halving takes about twice that. The
rests can go. While the backend accepts new traces and names no time to wait, send what has never failed alone without a rest (`retry_for_a_turn` in
`export/src/otlp/mod.rs`). Traces that have failed alone should keep their backoff.

**Cost.** None yet.

**Tests.** `cargo test -p etg --test program wait_for_no_needless_rest` runs two known failures. They add up the pauses of a second or more between refused
requests, from when the backend has accepted a later trace, and fail as soon as those reach 10 s.
