# NV5. A whole trace is held if two attempts have the same missing parent

**Status:** open

**Found by** an independent check of the core.

**How it showed.** Behind a proxy without spans, a quick 503 and the last attempt had one parent. The trace waited for the hold, and was marked.

**Cause.** `hold/src/behind.rs` keeps only a parent's earliest orphan, which `answered` rejects. By reading, this came with 20415443.

**Fix.** None has been tried.

**Tests.** The case NV5, which is an expected failure.
