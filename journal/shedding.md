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

**In version 12 it is off by default.** It was on at first. But that lost traces which the user had asked for in order to be prompt, which is the lowest of the promises, and errors were late all the same. `etg assembler --shed` turns it on.

**Triggers are estimated, not counted.** A percentage triggers in every record that has a span of the trace, so it is counted by root spans. The planner keeps only the recent ratio of triggers to spans.

**What failed.** The first version shed only when triggers were admitted, and took the capacity from the threads alone. By the time that windows were late, a reach of rows had been admitted, and waits were as long as before
(on a machine that was itself overloaded). Now the capacity also goes by memory, rows are shed when their trigger is owned, and the share falls for as long as windows stay late.

The second version took a tenth off the share with each late plan. But plans are rare while windows are late. The share now falls by how late they are, and begins at a third of the assured load.

## Measurements

All are single runs of the dev profile on a shared machine, whose processes waited for a core 36% to 60% of the time. Only the run before shedding, at 5%, did not. So they compare roughly, and are no figures for users.

| `target-keep-all` at 1M spans/s, six nodes of each role | Longest wait of an error trace | Collectors, ns a span | Assemblers |
|---|---|---|---|
| Before shedding, for 25 s | Over 59 s | 3,398, unfinished | 12,518, unfinished |
| A tenth less with each late plan, for 30 s | 36 s | | |
| By lateness | 23 s | 4,698 | 1,682 |
| No policy, for comparison | 9.4 s | 2,199 | 818 |

**So error traces are still delayed there.** The assemblers are relieved, and the time is now spent waiting for pulls. A guess, not checked: collectors keep the spans of all traces that were triggered before shedding began,
so their caches overflow, and each shard has records inflated again. The assured load does not allow for the collectors at all.

| `target-sale` at 200,000 spans/s, ns a span, before these changes | Receivers | Collectors | Assemblers | All | Longest wait | MB/s from collectors, between zones |
|---|---|---|---|---|---|---|
| Errors alone | 1,559 | 2,868 | 1,228 | 5,655 | 9.7 s | 3.5 |
| With traces over 2 s, 1% and span metrics | 2,188 | 3,562 | 2,253 | 8,003 | 9.8 s | 9.4 |
| With every trace | 1,916 | 4,192 | 17,783 | 23,891 | 9.5 s | 92 |

The usual policies thus cost 1.42 times the CPU, within the aim of 1.5, for over six times the output. Their profile is flat: no function of the two further walks over a request takes 1%. So those walks were not merged.

## Shedding by default

This default was withdrawn, as it [deleted traces after an ordinary fault](bugs/982-always-sample-delays-errors.md). Nothing is shed without `--shed`.

No lossless way was found: sampled traces can lag by themselves only with a second table, since admitting them late inflates each record about 15 times. And under a lasting overload the log fills, so that error spans are refused too.
From version 13 on, shedding therefore begins by default where catching up is hopeless: above 1M spans/s and twice the assured load. Late windows alone, as after a fault, begin it only with `--shed`.
A simulation shows that the share grows back to all. The estimate would then have begun the shedding again at once, so a cluster that has outgrown it is now shed only when it is late.

In one run of `target-keep-all` at 2M spans/s for 22 s, with default settings and threads starved 28% of the time, error traces waited 9.3 s at the median and 10.4 s at most, and 11.0 s at the backend. About 12% of the other traces were kept.
Waits rose by 2 s when the rows from before the shedding came due. A guess, not checked: their spans are prefetched before the rows are shed. The benchmark's backend calls sampled traces unexpected, so it reports a wrong answer.
