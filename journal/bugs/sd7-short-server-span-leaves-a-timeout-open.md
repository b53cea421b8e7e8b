# SD7. A whole trace is held and marked if a timeout's only server span is short

**Status:** open

**Found by** the simulator, with the seed 5000000111.

**How it showed.** A call timed out after 6 s, and its server span of 100 ms had failed. The trace was whole, and was marked `hold_expired`.

**Cause.** Probably the fix of NY1, by which such a span may be of an earlier attempt. That was not confirmed. The fix stays, as NY1 gave partial traces without a mark.

**Tests.** The frozen `short_server_span_leaves_a_timeout_open` is a known failure.
