# 1200. In an incident with failing senders, waits grow without end

**Status:** open. Held traces are no longer decoded again, but the case D6 still fails

**How it showed.** In a scale model of `target-incident` with a client that kept breaking its requests. Ten minutes of that scenario on many machines had ended 8 minutes behind.

**Cause.** A window in which an exposure ends examines all rows. Each was read from a temporary file and decoded again, on a thread that the incident had nearly filled.

**Fix.** A row remembers what was last found in its spans, and is not touched while that would hold it again (`assembler/src/table/last_survey.rs`). No part changes. [ST3](st3-backlog-wakes-held-rows.md) is a second cause.

**What was undone.** An earlier fix also made calls ahead and decoded on other threads, and collectors then fetched a backlog more often. See [a long incident](../long-incident.md).

**Cost.** 24 bytes a row.

**What remains.** Such a window still fetches every row, though not its spans. In one run of D6 on an overloaded machine, traces waited up to 11.3 s, and the assembler worked for 60 of 80 s. Before, it was 15.7 s and 65 s.
The rest was not profiled. Probably the rows do not fit the memory, and move through the temporary database. Skipping the groups whose rows all have open ends would avoid that, and was not tried.
Replies that are fetched ahead have a bound for each table and none for all. The ten minutes of `target-incident` were not repeated.

**Tests.** `cost::a_sender_that_keeps_failing_has_no_held_trace_of_another_decoded_again` counts 200 surveys, and 2,200 without the fix. The case D6 in `lab/checks` runs the program. The simulator's `parts_are_reproducible` compares a table that remembers with one that does not.
