# NV5. A whole trace is held if two attempts have the same missing parent

**Status:** fixed in version 15

**Found by** an independent check of the core.

**How it showed.** Behind a proxy without spans, a quick 503 and the last attempt had one parent. The trace waited for the hold, and was marked.

**Cause.** `hold/src/behind.rs` keeps only a parent's earliest orphan, which `answered` rejects. By reading, this came with 20415443.

**Fix.** All server spans with one missing parent are judged together, as the attempts of one call. See [which spans to await](../which-spans-to-await.md).

**Tests.** The case NV5, and the hold's `attempts_behind_a_proxy_may_have_one_parent`.
