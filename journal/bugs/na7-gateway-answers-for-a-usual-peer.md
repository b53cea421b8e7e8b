# NA7. Traces wait for a usual peer although a gateway has answered

**Status:** open. Its fix left traces partial, and was undone

**Found by** an independent check of the fixes to the assembly and the policies.

**How it showed.** A peer sent its span in healthy traces. Then its gateway answered 429. Of 20 whole traces, 11 or 12 waited 63 s and were marked.

**Cause.** Since the fix of [AS4](as4-healthy-traces-teach-nothing.md), healthy replies speak for failed ones until ten traces have failed.

**What was tried.** What only healthy traces had taught did not apply to a call with 401, 403 or 429. That kept [NY4](ny4-usual-peer-refuses.md) open, which is worse.

**Why no fix is possible.** Take two histories with the same healthy traces and the same client span with 429. In one a gateway has answered. In the other the peer has, and its span enters 14 s later. After the reach, `etg` has the same input from both. To release the first trace then is to release the second without its span.

**What bounds it.** Once ten failing traces have lacked the peer's span, it is no longer awaited. Since version 15 the later traces are marked all the same, as they look like [those of a failing pod](../which-spans-to-await.md).

**Tests.** The case NA7 in `lab/checks` is expected to fail. With `demand=mark` it demands the mark, and passes.
