# NY1. The server span of an earlier attempt ends the wait for a call that timed out

**Status:** fixed in version 14

**Found by** an independent check of backlogs, held traces and small budgets.

**How it showed.** One client span covered two attempts, as with urllib3's `Retry`. The first got 500, or timed out. The trace left without the second attempt's server span, and had no mark. So did one with nginx's single span after `proxy_next_upstream`.

**Cause.** The fix of [AS7](as7-unrelated-span-closes-an-end.md) set a server span aside only for a few statuses. A proxy's span took any child for its answer, and a call to a proxy without spans took any span behind that.

**Fix.** All three, and the search by clues, now ask for a sign that the span is of the last attempt (`may_be_last_attempt_of` in `hold/src/served.rs`). It lasted nine tenths of the call, or ended no sooner than a tenth before the call, or succeeded within about a tenth of it.

**Options not taken.** By lengths alone, no second attempt and no request that waited in a queue would ever close the end. Without the third sign, every caller that is slow to read a good reply would be held.

**Cost.** A whole trace waits for the hold and is marked if its only attempt ended well before the timeout, or seems to by a clock that is behind. A giant trace has up to three more clues for each entry span.

**What remains.** A first attempt whose server span outlasts the whole call looks exactly like the only attempt of an ordinary timeout. Waiting for a further one would hold and mark every timeout. The same goes for a short one whose clock is ahead by the rest of the call, which looks like a request that waited in a queue.

**Tests.** The hold's `nor_does_one_that_was_over_well_before_the_timeout_however_it_ended`.
