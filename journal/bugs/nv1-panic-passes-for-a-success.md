# NV1. An attempt that has panicked ends the wait for its retry

**Status:** fixed in version 15

**Found by** an independent check of the core.

**How it showed.** A call timed out during its second attempt, whose server span came 12 s later. The trace was output without that span, and unmarked. The first attempt had an exception event, but no status.

**Cause.** `hold/src/conventions.rs` and `outline.rs` take a missing status for a success.

**Fix.** A server span is a success only if it has no exception event, and has a status where its protocol has one. See [which spans to await](../which-spans-to-await.md).

**Tests.** The case NV1, and the hold's `a_quick_attempt_is_a_success_only_with_a_status_and_without_an_exception`.
