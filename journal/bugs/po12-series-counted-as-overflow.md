# PO12. Spans of an existing series are counted as overflow

**Status:** fixed

**Found by** an independent check of the policies.

**How it showed.** After 2,000 names of 1.5 kB in the same request, or 200 with a limit of 100, a series counted 100 of its 200 spans.

**Cause.** Each request applied the limit on series to itself, without knowing which series the totals have.

**Fix.** Only the totals apply it. A request's tally that reaches the limit is encoded and begun anew. Simply leaving the limit out would have let a request of tiny spans take some 200 bytes of memory for each.

**Cost.** The index of such a request is larger, by at most the size of the request.

**Test.** `program`'s `span_metrics::a_series_keeps_its_spans_in_a_request_with_too_many_new_names`.

**What remains.** A request still overflows if it has over twice the limit of series, and their labels together are larger than the request itself.
