# Traces that lack spans, and the alerts

**Problem.** An independent check let a service answer 500 four times a second, and held its spans up once for 20 s. `EtgNewFailure` fired for `front -> stock: HTTP 500`, a group in which
none of the 395 whole traces ended up. A held trace is grouped by the spans that it has, so the usual failures of `stock` appeared under its caller, which had no usual rate.
The reverse happens too: while they are away for 30 s, a firing alert of `stock` resolves.

**Options.** The first three were judged on paper.

| Option | Why not |
|---|---|
| Count no held trace towards an incident | A peer that hangs sends no server span. Its alert would come a hold, 60 s, later |
| Leave out only held calls that got a reply | A timeout whose server span fails later shows the same false alert. So does any delay beyond the hold, after which the trace is output with a mark |
| Remember the held traces in memory, and subtract them | Incidents are found in a day's counts, so the false one would be found after the next restart |
| **Count provisional traces apart, and ask whether their relatives explain them** | Chosen |

**Design.** A row can be counted under a second ID. An error trace gets one if it is held or marked, and lacks a parent or the server span of its origin. Each group remembers up to 64 further failures of its traces, as the IDs
of the groups that those would be. The groups that have a group's failure among those are its relatives. Provisional traces count only where the sum of the group and its relatives has an incident.
A held call that got a plain reply never counts, as its server span has ended and names the true cause. And while traces are held under a group's further failures, that time is no calm for it.

**Result.** Delays of 20, 50 and 80 s fire nothing. With the last, 148 of 546 traces had outlasted the hold.

**Cost.** The further failures are read from the 1st, 2nd, 4th and so on of a group's traces in each chunk. A look reads the counts a second time if any group has provisional traces.
If a service both begins to answer 500 and loses its spans, the alert comes after the hold. A relative's traces count in full, whoever has called it, so a busy one can hide a caller's marked traces up to twice its own rate.

**Tests.** `query::delayed`, `spans_that_are_held_up_neither_fire_an_alert_for_their_caller_nor_resolve_their_own` in `etg-query`, and those in `provisional.rs`.
