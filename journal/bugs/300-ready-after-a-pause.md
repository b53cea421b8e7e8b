# 300. A receiver that loses the log while it is paused stays ready for too long

**Status:** open
**Known issue:** A receiver that cannot reach the log is not ready within 2 s, but time in which it is itself paused does not count. So it can be ready for up to 2 s after it wakes. It acknowledges nothing in that time, and traces wait for its senders.

**How it showed.** In [an independent check](../check-of-the-fixes.md), as `chaos-bucket` against the promise R23. A receiver was ready 2.6 s after the bucket was paused, and had itself been paused for 2.2 s of those.

**Cause.** The receiver counts only the time in which it has run. When it wakes, nothing shows yet whether the log has gone.

**Fix.** None was built. The receiver would have to be not ready after every pause of 2 s, until a write has succeeded. A load balancer would then turn senders away from a healthy receiver, and their backoff
can outlast the wait that follows so short a pause. That would trade spans for promptness, unless each such pause also began an outage.

**Cost.** None.

**Tests.** `cargo test -p etg-sim --test scripted loses_the_log_while_it_is_paused` is a known failure.
