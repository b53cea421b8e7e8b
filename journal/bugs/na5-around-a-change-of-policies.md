# NA5, NA10, NA11. Traces around a change of the policies

**Status:** fixed from version 14 on

**Found by** an independent check of the fixes of the policies.

**How it showed.** A new `drop` missed 10 of 10 traces that were sent just after `etg reconfigure` had returned, which is new with the fix of PO6 (NA5). None of 50 traces was kept that had spans on both sides of a change (NA10), or were held through four changes (NA11).

**Cause.** The rule is that every set of policies under which a trace has a span judges the whole trace. Only the verdict followed it.

- A block was searched for the triggers of its own time alone. So the new policies missed an earlier span, and the old ones a later span.
- Plans kept three replaced sets. A set that was replaced before any leader had read it was not kept at all.
- The command returned before the cut that ends the change, so the next block could still be from before it.

**Fix.** Each change has an *overlap* of a hold and a reach to either side, which both sets search (`assembler/src/table/overlap.rs`). The plans say which earlier blocks each window revisits.
They keep every set until its traces are judged, also an overtaken one. `etg reconfigure` waits for a plan that is past the change.

| Option | Judgement, on paper |
|---|---|
| Make a row for every trace with spans on both sides | Every key would be looked up among the postings, and seconds of all traffic assembled |
| Search the whole overlap in one window | At 1M spans a second, error traces would wait for 66M spans to be parsed |
| Search it in steps, and only note the traces for their next span | That span may have passed before the step comes |
| **Search it in steps, and make rows** | Chosen. A row finds its spans whenever it is made |
| Make a fourth change wait | An operator could not undo a mistake for up to a lookback |

The first attempt let the old policies judge every revisited trace. A test with a store of version 13 showed that those which its rate limit had left out then got a second chance. A trace from wholly before the change now gets no verdict.

**Cost.** For about a minute after a change, collectors parse each block once more for each replaced set, and the minute before it once. That is 50,000 spans or two plans in each window.
Traces that only the other set triggers are assembled in vain. Policies that go by the ID alone cause none of this. The command waits for one more plan.
At 100,000 spans a second, error traces waited 7.1 s in the median and at most 8.0 s across a change (one run of `change_under_load.py`).

**Tests.** The scripts in `policy_changes`, `export::sampled::a_new_drop_applies_as_soon_as_the_command_has_returned`, and the cases of the three IDs.

**What remains.** A set misses a trace whose only trigger lies beyond the overlap on the other side. After a change on a stopped cluster, the first cut's traces still count as backlog, and either set may keep them.

**The overlap is now a stated limit.** Without one, replaced policies would search all new blocks for a whole lookback, and new ones all old blocks. That is five times today's cost of a change, which already delays traces (NH7). It was weighed on paper only.
