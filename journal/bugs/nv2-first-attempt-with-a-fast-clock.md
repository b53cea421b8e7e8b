# NV2. An attempt on a host whose clock is ahead ends the wait for its retry

**Status:** fixed in version 15

**Found by** an independent check of the core.

**How it showed.** A call timed out during its second attempt, whose server span came 12 s later. The trace was output without that span, and unmarked. The first attempt had failed with 500, on a host whose clock was 1 s ahead.

**Cause.** `hold/src/served.rs` compares the two hosts' clocks, unless the status invites a retry.

**Fix.** A short failure ends the wait by its clock only if the call's server spans together last as long as the call. See [which spans to await](../which-spans-to-await.md).

**Tests.** The case NV2, and the hold's `a_short_failure_is_not_the_last_attempt_by_its_clock_alone`.
