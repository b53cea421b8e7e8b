# NX3. Jaeger's dependencies count a late span's call twice

**Status:** fixed

**Found by** an independent check of the exporters and the page.

**How it showed.** 500 sampled traces got a late span, and then failed. A server that started afterwards counted 1,000 calls.

**Cause.** A trace was superseded while its late spans were being merged. The merged row was then removed at once, but its calls stayed.

**Fix.** Such a batch is dropped under the writer's lock, and merged again without that trace. That costs up to 64 merges.

**Tests.** `a_late_call_of_a_sampled_trace_that_then_fails_counts_once_for_a_new_server`.
