# CR2 and CR3. On a bucket, sampled traces that fail later hold up all error traces

**Status:** fixed in version 16

**Found by** an independent check of the engine at its limits.

**How it showed.** On a bucket of 40 ms, 100 sampled traces a second failed 12 s after they were kept, and other error traces waited over 100 s. If they failed after the lookback, ten a second were enough.

**Cause.** Each such trace made two requests one after the other, and about seven if it took spans from the store.

**Fix.** [Lookups and taking go by batches](../taking-spans-in-batches.md). The longest wait is 8.1 s in both cases.

**Cost.** A new kind of object, `N-S.list-K.page`. A row that takes spans is surveyed twice, as before.

**Tests.** The scripts `taking::*_cost_no_request_each`, `keeping::resent_traces_cost_no_request_each` and `taking::assemblers_with_different_batches_agree_on_what_is_taken`.
