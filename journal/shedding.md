# When policies ask for too much

**The problem.** Both classes share the table of traces and its parts, and the planner knew only of errors. `target-sale` with `--keep-percent 100` kept 10 s at 200,000 spans/s on three assemblers of 512 MB.
At 1M spans/s on six, error traces waited up to 59 s after 25 s of traffic ([bug 982](bugs/982-always-sample-delays-errors.md)).

| Option | Judgement |
|---|---|
| Count triggers as load: shards, window sizes, admission | Done. It spreads the work and keeps a backlog's rows in memory, but adds no capacity |
| A second table with its own parts, which may lag | Not built. It would list and post every span twice. Under a lasting overload it only puts the loss off until the log is full |
| Admit triggers late, and search for their spans | Not built. Each plan's triggers would inflate the blocks of two reaches again, on the collectors that error traces need |
| **Shed sampled traces, by a share that is in the plan** | Chosen. The share is known, so thresholds stay true. The invariants are in `planner/src/shedding.rs` |

The price is that sampled traces are left out where a cluster might have caught up later. So it takes a load above both a fixed floor and the assemblers' estimated capacity, and no backlog begins it.

**Triggers are estimated, not counted.** A percentage triggers in every record that has a span of the trace, so it is counted by root spans. The planner keeps only the recent ratio of triggers to spans.

**What failed.** The first version shed only when triggers were admitted, and took the capacity from the threads alone. By the time that windows were late, a reach of rows had been admitted, and waits were as long as before
(on a machine that was itself overloaded). Now the capacity also goes by memory, rows are shed when their trigger is owned, and the share falls for as long as windows stay late.
