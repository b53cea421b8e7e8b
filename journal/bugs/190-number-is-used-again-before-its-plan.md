# 190. If a segment is lost while its plan is being stored, the next request with its number is lost too

**Status:** partly fixed
**Known issue:** Suppose that two running receivers have the same `--id`, and that something other than `etg` deletes a segment of one within 2 s of its write. If the other writes in those 2 s, its requests of that one write can be acknowledged and never output, and nothing reports it. Give each receiver its own `--id`.

**How it showed.** In a script that was written against the fix of [bug 162](162-cached-segment-hides-its-replacement.md). The assemblers were cut off from the store for 10 s. In that time a segment was indexed and deleted, and its receiver restarted and used its number for a failing trace. In 2 of 300 such scripts of an independent check, the work halted instead, and `etg accept-gap` found nothing to give up. Two more forms came to light later. In the fresh seed 229052000009, a slot's unplanned end was deleted and its receiver stayed idle, and nothing reported that loss. And a receiver that shared its slot wrote into a hole among the other's segments.

**Cause.** The receiver went by the newest stored plan ([bug 10](10-lost-newest-segments.md)). The plan that is stored afterwards lists the deleted segment, which its collector still has. Nobody reads that number again.

**Fix.** It has three parts.

1. *A loss that a report shows stops the work.* Each report says how far its receiver has written its slot, and is made only after those segments are durable. A cut takes the greater of that and the end that it has found, so readers run into the loss
   as into any hole, and `etg accept-gap` names it. Neither the order of the two looks nor trimming can make that wrong. A report is not deleted before its end is indexed.
2. *A receiver uses no number that it can know to be lost.* When it joins a slot it reads the reports. If the slot ends earlier, it goes on 10,000 numbers beyond the reported end. Before a write that follows 2 s of rest, it makes sure that no other receiver has used
   and lost its next number.
3. *A number that is used again nonetheless is noticed, and its request is saved.* A cursor now names the process that wrote the last record. Wherever the next segment has another writer, the reader fetches the first 16 bytes of the one that it has passed, and stops if that was replaced.
   The slot need never grow that far, so the planner also has the cursor checked whenever another receiver of that slot has accepted a request or is silent. The cursor is in the plans, so this outlasts the restart of any node. `etg accept-gap` goes back through the plans' blocks
   to find the replaced segments, keeps receivers out of that run, and copies them to a new slot before it gives the numbers up.

These were tried or weighed, and dropped:

- Dropping the collectors' copies, as for bug 162, does not help, as this segment is never indexed again.
- Reading every segment again once its plan is stored doubles the reads of a bucket.
- Checking the cursor of every idle slot all the time fetches a small segment several times over in a healthy cluster.
- A durable record of each cut would add a write to every cut, and be lost with the reports.

What is left needs two running receivers in one slot. One reuses a lost number between two segments of the other, so readers see no change of writer. The check of the second part closes that only after 2 s of rest, and only once the lost segment is reported or has a successor.
Making it before every write would take three more listings for each, and would still miss a segment that is lost before its report. Readers would have to check every block's predecessor too. Keeping a receiver out of a slot that a running one has written would
add slots in rolling restarts, and misses two that begin together.

Segments that are deleted before any report or stored plan shows them, or together with those reports, leave the log exactly as if they had never been written. [No design can report that loss](../../docs/guarantees.md#what-no-design-can-fix). A leader that had
indexed them may still halt. `etg accept-gap` then finds nothing to give up, and the next leader goes on.

**Cost.** A receiver takes three more requests to the log when it starts. A request that follows 2 s of rest takes three listings, and so one more round trip. After such a loss the work halts even if collectors still have the segments. `etg accept-gap` may name a run of over
10,000 numbers, most of which were never used, and the log may gain a slot or two. A log that is sealed or has all 256 slots takes no copies, and the command says so. Reports have three new fields, and the cursors in a plan are a few bytes longer.

**Tests.** In `cargo test -p etg-sim --test scripted`: `number_is_used_again`, `nor_after_a_loss_that_no_report_shows`, `get_the_numbers_of_planned_segments`, `a_lost_end_that_only_a_report_shows` and `writes_into_no_hole`. `nor_does_one_that_has_just_written` is a known failure. The frozen scenario `only_a_report_shows_a_lost_end`. With real
processes: `cargo test -p etg --test program replaced::`. Of these, `a_lost_end_stops_the_work_…` is the guard of the leader's halt, and `a_request_that_gets_the_number_…` that of the copies. The scripts `the_leader_halts_at_…` guard that halt and the idle slot's check. The other scripts
pass without those parts, as the simulated operator runs `etg accept-gap` unprompted before they come into play.
