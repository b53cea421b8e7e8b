# NV3. An attempt with its call's ID ends the wait for its retry

**Status:** fixed in version 15

**Found by** an independent check of the core.

**How it showed.** A call timed out during its second attempt, whose server span came 12 s later. The trace was output without that span, and unmarked. Both server spans had their call's ID.

**Cause.** `hold/src/served.rs` and `clues.rs` do not ask `may_be_last_attempt_of` for a shared ID.

**Fix.** Such spans go through the same judge as a call's children, `hold/src/attempts.rs`. See [which spans to await](../which-spans-to-await.md).

**Tests.** The case NV3, and the hold's `attempts_that_share_the_id_of_their_call_are_judged_like_its_children`.
