# NV4. A whole trace is held if a client leaves a proxy during a download

**Status:** open

**Found by** an independent check of the core.

**How it showed.** Envoy's span had 200 and the flag `DC`, and its only upstream span had succeeded in 5 ms. The trace waited 62 s, and was marked.

**Cause.** `hold/src/served.rs` lets no quick success end a proxy's wait, as that may be a call for authorization. By reading, this came with 20415443.

**Fix.** None has been tried.

**Tests.** The case NV4, which is an expected failure.
