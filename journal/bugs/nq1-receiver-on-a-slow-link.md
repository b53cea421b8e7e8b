# NQ1. A receiver with a slow link cuts traces short

**Status:** partly fixed

**Found by** an independent check of the core.

**How it showed.** For a minute, one receiver's link carried less than its Collector sent. A tenth of the failing traces were partial and unmarked. Once the queue was older than the lookback, traces lost acknowledged spans.

**Cause.** A sender counted as waiting only from the end of an upload, so its growing lag was taken for its own.

**Fix.** A sender that has had over two requests in flight also counts as waiting while it uploads.

**Cost.** A receiver cannot tell whose link is slow. So a Collector on a slow link of its own delays all traces too, up to the cap on its debt.

**What remains.** Over HTTP/1 at 100 kbit/s and less, 4 to 7 traces are still partial, where 62 to 114 were, and none loses a span. That is not traced. The case NQ1 is an expected failure.

**Tests.** `cargo test -p etg-receive a_collector_behind_a_slow_link`.
