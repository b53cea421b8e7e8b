# NZ3. After a rewind, the span metrics skip a backlog that fills their series

**Status:** fixed

**Found by** an independent check of the operator's tools.

**How it showed.** 2,760 of 4,244 spans were counted, and none showed as uncounted.

**Cause.** That of [NT6](nt6-span-metrics-after-a-rewind.md). A full set of series loads the checkpoint again, as a kill does. The first fix missed files of JSON with a reach in lines, for which no gap was ever read, and so no record of a rewind.

**Fix.** Only files of lines, which have no span metrics, skip that read.

**Tests.** `span_metrics::each_span_counts_once_after_a_rewind_also_if_its_request_is_forgotten`.
