# NW5. A pattern does not take the text 503.0 for 503

**Status:** open

**Found by** an independent check of files and Kafka.

**How it showed.** `http.status_code=~5..` missed a line with `503.0`, which `=5xx` found.

**Cause.** `span/src/attribute.rs` drops a fraction of zeros for comparisons, but not for patterns.

**Fix.** None has been tried.

**Tests.** The case NW5, which is an expected failure.
