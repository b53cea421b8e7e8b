# CN7. A trace that outgrows a `drop` is never judged again

**Status:** fixed for sampled traces, and open for error traces

**Found by** an independent check of the clients and connectors.

**How it showed.** The policies dropped synthetic traces unless they were slow. A span that came 10 s after the others made each slow. The Collector exported all 20, and `etg` none.

**Cause.** [PO8](po8-later-span-completes-an-and.md) judges a trace again if a later span can complete a policy that keeps. A `drop` can also cease to match as a trace grows: by `not`, or by an upper bound on its duration or its spans.

**Fix.** A dropped trace stays undecided if some policy has a trigger in it and further spans can undo the `drop` that has matched.

**Cost.** With such a `drop`, that of PO8: each key with a record is looked up twice, and a dropped trace is assembled again after each pause in it.

**Tests.** `a_dropped_trace_is_judged_again_if_a_later_span_can_undo_the_drop`.

**The first form did nothing (FA1).** It changed only the policies' answer, and its test asked only them. The assembler recorded a veto without asking, so an independent check of the fix still saw 0 of 20. A vetoed trace now gets the record of an undecided one too. The simulator's `a_trace_is_judged_again_when_it_outgrows_a_drop` goes through the assembler.

**What remains.** An error trace is judged once, when it is output. If a `drop` matches then, exporters leave it out, also when a late span undoes that. The store has it, and `etg keep` sends it. `export::routing::an_error_trace_that_outgrows_its_drop_is_exported` is a known failure. The fix would be to judge it again at each late record, and resend it as for `etg keep`. That was not tried.
