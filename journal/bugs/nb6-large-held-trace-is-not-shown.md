# NB6. A large held trace is not on the page

**Status:** mostly fixed

**Found by** an independent check of the clients and connectors.

**How it showed.** A held trace of over 4 MiB was not shown 81 s after its error, or stayed at 241 of 1,202 spans.

**Cause.** A snapshot was written only from memory, which a large trace never is in. And before the job was large, each of its spans ahead was charged as a whole request to decompress, although 200 shared one.

**Fix.** From version 14 on, a large trace's snapshot goes through the sorter, as its output does. It gets one once it is quiet for a reach, and another if it has grown by a quarter by the next such time. A row is charged no more requests than the plan has ahead (`table/src/allowance.rs`).

Pulling ahead for a large trace that still grows was tried too. It pulled those spans twice, and broke the bound on pulled bytes in `a_leaked_trace_id_gets_the_same_late_records_from_every_assembler`.
A snapshot of only the errors and the first spans was rejected. The page would call the spans that it leaves out missing parents and unanswered calls.

**Cost.** Not measured. The snapshots of a large held trace have up to five times its spans, and other traces wait while one is written.

**Tests.** `a_large_held_trace_is_shown_and_keeps_up_as_it_grows`, `a_job_that_sends_large_requests_is_shown_while_it_grows`, and both cases of NB6.

**A trace that never paused** kept its first snapshot. It now gets another whenever it has doubled, of the spans that the shard already owns, so nothing is pulled twice. All those snapshots together have at most twice its spans.
The test is `a_large_trace_that_grows_without_a_pause_keeps_up_on_the_page`.

**What remains.** Beyond 64 MiB the page keeps the last snapshot, if there was one. Writing more each time would put the 10 s of other traces at risk.
