# NM1. A sampled trace that fails and is held is listed twice

**Status:** open

**Found by** an independent check of the page and the operator's tools.

**How it showed.** Until its hold ended, the page had it both as still arriving and as sampled and complete.

**Cause.** `query/src/index/build/chunk.rs` lets only an output trace supersede a sampled one, and no snapshot.

**Fix.** None has been tried.

**Tests.** The case NM1, which is an expected failure.
