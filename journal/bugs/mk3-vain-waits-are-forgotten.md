# MK3. Waits in vain are forgotten after ten minutes

**Status:** fixed in version 16

**Found by** an independent check of waits and marks without a fault.

**How it showed.** After 25 waits in vain, a trace without the peer's span took 7 s. Eleven minutes later one took 62 s, although no span had ever been late.

**Cause.** The count was emptied after ten minutes without a wait in vain, so a quiet peer never reached ten.

**Fix.** It is kept for a day. Answers still drain it, and one late span still empties it.

**Cost.** After a crash has cost a peer many spans, it takes up to 480 traces with its span, or one late span, until it is awaited after a reply again. Traces that lack the span are marked meanwhile.

**Test.** The planner's `waits_in_vain_count_for_a_day`.
