# 1200. In an incident with failing senders, waits grow without end

**Status:** its known causes are fixed, but the incident was not repeated

**How it showed.** In a scale model of `target-incident` with a client that kept breaking its requests. Ten minutes of that scenario on many machines had ended 8 minutes behind.

**Cause.** A window in which an exposure ends examines all rows. Each was read from a temporary file and decoded again, on a thread that the incident had nearly filled.

**Fix.** A row remembers what was last found in its spans, and is not touched while that would hold it again (`assembler/src/table/last_survey.rs`). No part changes. [ST3](st3-backlog-wakes-held-rows.md) is a second cause.

That alone left the case D6 failing, with waits of 11.3 s, as each such window still fetched every row. So a group of rows is now left out while all of them are held for an open end (`assembler/src/table/holds.rs`). In one run of D6 the longest wait was then 8.2 s, and the assembler worked for 7 of 80 s, where it had worked for 60.

Replies that are fetched ahead had a bound for each table and none for all. Each is now charged by its size as it arrives, and is dropped and asked for again if it does not fit (`assembler/src/waiting_replies.rs`). Reserving the largest possible size beforehand would have stopped most prefetching of small replies.

**What was undone.** An earlier fix also made calls ahead and decoded on other threads, and collectors then fetched a backlog more often. See [a long incident](../long-incident.md).

**Cost.** 24 bytes a row, and a second call for a reply that was dropped. Neither was timed.

**What remains.** After a change of the verdicts, the next such window surveys all rows once. The ten minutes of `target-incident` were not repeated.

**Tests.** `cost::a_sender_that_keeps_failing_has_no_held_trace_of_another_decoded_again` counts 200 surveys, and 2,200 without the fix. `cost::ten_times_the_held_traces_and_failures_of_senders_take_ten_times_the_checks_of_rows` counted 70 times as many without the second fix. The assembler's `a_reply_is_dropped_unless_those_that_wait_leave_room_for_it` covers the bound on replies, but no test has a step ask again. The case D6 in `lab/checks` runs the program. The simulator's `parts_are_reproducible` compares a table that remembers with one that does not.
