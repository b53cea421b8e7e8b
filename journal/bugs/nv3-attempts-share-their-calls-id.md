# NV3. An attempt with its call's ID ends the wait for its retry

**Status:** open

**Found by** an independent check of the core.

**How it showed.** A call timed out during its second attempt, whose server span came 12 s later. The trace was output without that span, and unmarked. Both server spans had their call's ID.

**Cause.** `hold/src/served.rs` and `clues.rs` do not ask `may_be_last_attempt_of` for a shared ID.

**Fix.** None has been tried.

**Tests.** The case NV3, which is an expected failure.
