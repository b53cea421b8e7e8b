# NV1. An attempt that has panicked ends the wait for its retry

**Status:** open

**Found by** an independent check of the core.

**How it showed.** A call timed out during its second attempt, whose server span came 12 s later. The trace was output without that span, and unmarked. The first attempt had an exception event, but no status.

**Cause.** `hold/src/conventions.rs` and `outline.rs` take a missing status for a success.

**Fix.** None has been tried.

**Tests.** The case NV1, which is an expected failure.
