# NA2. Judging dropped traces again delays error traces

**Status:** fixed for large traces, by undoing the fix of PO8 for them

**Found by** an independent check of the fixes to the assembly and the policies.

**How it showed.** 600 sessions of 8,000 spans met half of an `and`, and each got one span every 10 s. Error traces waited up to 36 s.

**Cause.** Since the fix of [PO8](po8-later-span-completes-an-and.md), each such span had its whole trace pulled again.

**Fix.** A trace that is dropped with over 1,000 spans is judged again only at a trigger, as in version 13. With 100 such sessions the longest wait was 9.9 s, and 600 at the cap have fewer spans than those.

**Options not taken.** The full fix is to record the evidence with the drop, and to add only new spans to it. That needs a row that pulls only new blocks, and was not tried.

**What remains.** PO8 is open for those large traces. Many thousands of sessions just below the cap can still delay error traces.

**Tests.** The script `sampled::a_later_span_completes_an_and_in_a_trace_of_a_thousand` passes. The one for a larger trace is expected to fail, and would pass without the cap.
