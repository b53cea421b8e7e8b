# NA7. Traces wait for a usual peer although a gateway has answered

**Status:** fixed from version 14 on, for the statuses 401, 403 and 429

**Found by** an independent check of the fixes to the assembly and the policies.

**How it showed.** A peer sent its span in healthy traces. Then its gateway answered 429. Of 20 whole traces, 11 or 12 waited 63 s and were marked.

**Cause.** Since the fix of [AS4](as4-healthy-traces-teach-nothing.md), healthy replies speak for failed ones until ten traces have failed.

**Fix.** What only the sample has taught is a verdict of its own, `UsualIfHealthy`. It does not apply to a call with 401, 403 or 429.

**Options not taken.** Leaving out every failed reply would also spare a gateway's 500. But most such replies are the peer's own, and its slow span would be missing without a mark.

**What remains.** A gateway's 500 or gRPC status still holds an incident's first traces. If the peer itself answers 401, 403 or 429 and its span is slow, the first ten traces lack it, as in version 13.

**Tests.** The hold's `healthy_traces_do_not_show_who_turns_a_request_away`.
