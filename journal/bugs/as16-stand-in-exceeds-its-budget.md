# AS16. An assembler that stands in for many others exceeds its budget

**Status:** fixed, by a bound on the number of shards. The margin is small, and `--min-shards` overrides the bound.

**Found by** an independent check of the assembly, and by `hold::an_assembler_that_stands_in_for_fifteen_keeps_the_smallest_budget`, which failed now and then on a busy machine.

**How it showed.** With a budget of 64MiB, the only assembler left of 48 took over 90 MiB in a backlog. The test's assembler stayed within about 2 MiB of its budget, on either side.

**Cause.** Several things grow with the number of shards and count towards no limit. heaptrack showed these at the heap's peak:

| What | The test's traffic, 16 shards | The backlog, 48 shards |
|---|---|---|
| A list of keys beside each table's filter of spilled rows, which nothing read | 8.0 MiB | 5.1 MiB |
| The leader's excerpts of plans, each with a copy of the outline | 0.3 MiB | 13.6 MiB |
| The futures of calls that wait for their tables | 2.8 MiB | 2.7 MiB |
| The summaries of parts in decoded plans, of which each waiting call had its own | 1.7 MiB | under 0.4 MiB |
| The futures of the workers | 1.5 MiB | 4.5 MiB |
| The whole heap | 33 MiB | 62 MiB |

Replies that are fetched ahead were a wrong guess. An assembler with so many tables does not prefetch them.

**Fix.** The filter keeps no list. A window's excerpts share one outline, and its calls share the cached plan. The large futures of calls and workers are boxed, so they take memory only while they run.

| Peak resident memory, in MiB | Before | After |
|---|---|---|
| The test, six runs side by side | 61.8, 62.8, 63.2, 63.6, 64.0, 64.4 (failed) | 52.9, 53.2, 53.2, 53.3, 53.7, 53.7 |
| The backlog with 48 | 96.2 | 79.1, 85.6 |

The changes were measured together, in the build that the tests use.

A later profile of the backlog had 20 MiB in the calls and excerpts of open windows. So the windows that may be open are now bounded by the shards and the budget: 4 in that case, in place of 16. In one run the peak was then 77.8 MiB, against 82.6 under the profiler before.

**Cost.** With many shards and a small budget, quick shards wait sooner for slow ones. A few allocations for each step, and a comparison of two plans for each call. It was not timed.

**What remained.** The backlog with 48 still exceeded the budget, and one with 24 took 73 MiB. With 48, the first profile also had SQLite's connections (4.2 MiB), the leader's waiting calls (5 MiB), each table's listed blocks (3.5 MiB) and its groups of holds (2 MiB). None of those is divided among the tables. The program's resident code took another 15 to 30 MiB. A whole fix must bound the tables that are open at once.

**Tests.** `the_filter_does_not_grow_as_rows_pass_through_the_database` and the planner's `dozens_of_shards_run_ahead_only_if_the_budget_has_room_for_their_calls` fail without their fixes. Only the test of the program above covers the other changes.

**A later failure.** That test failed once more, and its message was not kept. Over twenty further runs passed, but they were near both of its limits.

- Resident code took up to 34 MiB from a freshly written file on ext4, and 12 to 21 MiB from tmpfs. Probably a fault maps a whole large folio. So `etg/src/allocator.rs` now divides the code into mappings of 64 KiB. The peak fell from 57.3, 57.7 and 58.0 MiB to 49.7, 49.7 and 51.6. The further page faults were not timed.
- Runs took up to 96 s on a busy machine, and may take 180. A batch has at least 1,024 rows, which do not fit so small a table, so each pass over it fetched them all from the database. Three passes now skip the rows that do not concern them. Side by side, runs took 43 to 48 s in place of 58 to 60.

Neither change has a test that always fails without it.

**The bound.** The planner now makes no more shards than one assembler has the memory for: 16 with 64MiB, and one more for each further 2 MiB. That is 228 by default. Any further assemblers are spares, so more than 16 of 64MiB add no capacity.

In a release build on a busy machine, the backlog with 48 assemblers then took 60.6 and 60.5 MiB, against 65.5 before. The build that the tests use has more code, and took 64.7.
Sharing the entries of listed blocks among the tables would save about another 1.5 MiB, by calculation. The check is `AS16` in `lab/checks`, which failed before.
