# PO15. One request stops the span metrics, and then the intake

**Status:** fixed

**How it showed.** An independent check of the policies sent 8,192 spans with distinct names of 1.4 kB, with `--span-metrics-series 50000`. The totals froze. As nothing uncounted is trimmed, the log then filled.

**Cause.** A collector's reply could end only between two records. That record's sum exceeded the 10 MiB of a reply, and was asked for again for ever.

**Fix.** A reply can end within a record, and says where. The leader checks the request for being a copy with its first reply, and then asks for the rest. A collector states what it has skipped, so that one of the previous release cannot count the first series twice.

By reading, a long record that shared a reply with a copy was counted once for each of its pieces. That is fixed too.

**Cost.** One more call for each reply's worth of series in a single record.

**Tests.** `program`'s `span_metrics::a_request_with_more_series_than_fit_a_reply_counts_once`.
