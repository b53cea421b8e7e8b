# NV2. An attempt on a host whose clock is ahead ends the wait for its retry

**Status:** open

**Found by** an independent check of the core.

**How it showed.** A call timed out during its second attempt, whose server span came 12 s later. The trace was output without that span, and unmarked. The first attempt had failed with 500, on a host whose clock was 1 s ahead.

**Cause.** `hold/src/served.rs` compares the two hosts' clocks, unless the status invites a retry.

**Fix.** None has been tried.

**Tests.** The case NV2, which is an expected failure.
