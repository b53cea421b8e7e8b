# SD7. A whole trace is held and marked if a timeout's only server span is short

**Status:** open

**Found by** the simulator, with the seed 5000000111.

**How it showed.** A call timed out after 6 s, and its server span of 100 ms had failed. The trace was whole, and was marked `hold_expired`.

**Cause.** The fix of [NY1](ny1-earlier-attempt-ends-the-wait.md), by which such a span may be of an earlier attempt.

**Tried.** Letting any server span that invites no retry end the wait. The seed then passed, and NY1's test and one for proxies failed.

**Why no rule can do both.** Take this trace, and one whose caller tried again after that failure, within the same client span. Until the second server span comes, both have the same spans at the same times.
Whatever releases the first without a mark does so to the second, which is partial. So the fix stays, as NY1 gave partial traces without a mark.

**Tests.** The frozen `short_server_span_leaves_a_timeout_open` is a known failure.
