# CN7. A trace that outgrows a `drop` is never judged again

**Status:** fixed

**Found by** an independent check of the clients and connectors.

**How it showed.** The policies dropped synthetic traces unless they were slow. A span that came 10 s after the others made each slow. The Collector exported all 20, and `etg` none.

**Cause.** [PO8](po8-later-span-completes-an-and.md) judges a trace again if a later span can complete a policy that keeps. A `drop` can also cease to match as a trace grows: by `not`, or by an upper bound on its duration or its spans.

**Fix.** A dropped trace stays undecided if some policy has a trigger in it and further spans can undo the `drop` that has matched.

**Cost.** With such a `drop`, that of PO8: each key with a record is looked up twice, and a dropped trace is assembled again after each pause in it.

**Tests.** `a_dropped_trace_is_judged_again_if_a_later_span_can_undo_the_drop`.

**The first form did nothing (FA1).** It changed only the policies' answer, and its test asked only them. The assembler recorded a veto without asking, so an independent check of the fix still saw 0 of 20. A vetoed trace now gets the record of an undecided one too. The simulator's `a_trace_is_judged_again_when_it_outgrows_a_drop` goes through the assembler.

## Error traces

An error trace was judged once, when it was output. If a `drop` matched then, exporters left it out for good.

**Fix.** If all the `drop` policies that match can be undone, the trace's record has the evidence of that verdict, and each renewal repeats it. A late span that changes an answer has the whole trace pulled, from the store too, and judged again.
If nothing drops it then, it is resent as for `etg keep`, but with its own verdict and within `--export-limit` (`assembler/src/table/sparing.rs`).

| Option | Judgement, on paper |
|---|---|
| Judge again at every late record | It needs no new record. But a session with a heartbeat would be assembled after each beat, while error traces wait |
| Have the part ask the leader to keep the trace, as for links | The least code. But the trace would escape the limit, and name a request that nobody has made |
| Add up the evidence of the late spans alone | A copy would count twice towards `max_spans`, and the trace must be pulled for the resending anyway |
| **Keep the evidence, and let it decide whether to judge again** | Chosen |

**Cost.** Some tens of bytes in the records of such a trace. Each further verdict counts in its policy's matches, and the trace still counts as dropped, and also as resent. A trace that was dropped under version 15 stays dropped. So does one whose set of policies was replaced more than about a hold and a reach ago, even within the lookback and if the same `drop` is still in force ([LF3](lf3-drop-is-final-after-a-change-of-policies.md)).

**Tests.** `export::routing::an_error_trace_that_outgrows_its_drop_is_exported`, and the scripts `keeping::an_error_trace_is_resent_whole_and_once_when_it_outgrows_its_drop` and `error_traces_that_outgrow_their_drop_cost_no_request_each`.
