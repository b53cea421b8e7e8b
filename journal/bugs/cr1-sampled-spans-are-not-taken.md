# CR1. A sampled trace that fails later comes again partial and unmarked

**Status:** fixed in version 16

**Found by** an independent check of the engine at its limits.

**How it showed.** A policy kept the first request of a browser's session, and a second request failed after the lookback. All 20 error traces had only the second request, and no mark, although the store had the first.

**Cause.** The sampled output was looked up only for a trace that had been sampled within the lookback, or that showed signs of being partial. A second root shows none.

**Fix.** Every error row is looked up among all records of sampled traces, [once for its batch](../taking-spans-in-batches.md).

**Cost.** With policies, or once a trace was kept on request, each batch makes one more lookup. Without, nothing changes. Such a trace is marked `began_before_lookback`, as it may have had other spans in between.

**Test.** The script `taking::a_trace_that_seems_whole_takes_its_sampled_spans_too`.
