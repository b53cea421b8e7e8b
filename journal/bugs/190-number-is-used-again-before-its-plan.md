# 190. If a segment is lost while its plan is being stored, the next request with its number is lost too

**Status:** fixed

**How it showed.** In a script that was written against the fix of [bug 162](162-cached-segment-hides-its-replacement.md). The assemblers were cut off from the store for 10 s. In that time a segment was indexed and deleted, and its receiver restarted and used its number for a failing trace. In 2 of 300 such scripts of an independent check, the work halted instead, and `etg accept-gap` found nothing to give up. Two more forms came to light later. In the fresh seed 229052000009, a slot's unplanned end was deleted and its receiver stayed idle, and nothing reported that loss. And a receiver that shared its slot wrote into a hole among the other's segments.

**Cause.** The receiver went by the newest stored plan ([bug 10](10-lost-newest-segments.md)). The plan that is stored afterwards lists the deleted segment, which its collector still has. Nobody reads that number again.

**Fix.** It has six parts.

1. *A loss that a report shows stops the work.* Each report says how far its receiver has written its slot, and is made only after those segments are durable. A cut takes the greater of that and the end that it has found, so readers run into the loss
   as into any hole, and `etg accept-gap` names it. Neither the order of the two looks nor trimming can make that wrong. A report is not deleted before its end is indexed.
2. *A receiver uses no number that it can know to be lost.* When it joins a slot it reads the reports. If the slot ends earlier, it goes on 10,000 numbers beyond the reported end. Before a write that follows 2 s of rest, it makes sure that no other receiver has used
   and lost its next number.
3. *A number that is used again nonetheless is noticed, and its request is saved.* A cursor now names the process that wrote the last record. Wherever the next segment has another writer, the reader fetches the first 16 bytes of the one that it has passed, and stops if that was replaced.
   The slot need never grow that far, so the planner also has the cursor checked whenever another receiver of that slot has accepted a request or is silent. The cursor is in the plans, so this outlasts the restart of any node. `etg accept-gap` goes back through the plans' blocks
   to find the replaced segments, keeps receivers out of that run, and copies them to a new slot before it gives the numbers up.
4. *A slot has one writer.* The third part relies on a change of writer, which readers do not see if one receiver reuses a number between two segments of another. So a receiver claims its slot by creating an empty object
   with the slot's next epoch, after it has named that claim in a report. Nobody takes a slot whose holder may be running: it must have stopped, been replaced at its address, or been silent until its report was deleted.
   The claims are listed with the floors, which every write reads afterwards. So a holder that was wrongly taken for dead acknowledges nothing more there, and writes those requests to another slot.
   Its last write can still land behind a number that its successor has used again. So while a cursor is at a writer that has lost its slot, the planner has the segment before it checked whenever it reads on.
   The planner knows that from the claims in the reports. So a successor that loses a race against that write stays in the slot, and a holder that was fenced off moves to another instead of claiming it again.
5. *A writer does not use a number twice either.* An independent check of the claims found that one receiver is enough: a write lands although its reply is lost, is read and deleted, and the next write takes its number.
   So after a write with an unknown outcome, that number and the next only get empty segments under another writer's name, which the third part notices.
   If a delayed write lands in a hole between two intact segments of its own writer, the work can halt while `etg accept-gap` finds nothing to give up there. The error then names `--window`, which ends that.
6. *A gap does not hide a reuse.* A leader may have indexed further than the stored plans show. If the segment at its cursor is then given up, nothing tells it that those before were replaced.
   So where a lost run lies beyond the plans, in a slot that has been claimed more than once, `etg accept-gap` lets it begin at the change of writer before it, within 10,000 numbers. It copies those segments as in the third part.
   It does not do so in a sealed log, which takes no copies. Any other does, as its last slot is kept for them ([bug 455](455-too-many-receivers.md)).

These were tried or weighed, and dropped:

- Dropping the collectors' copies, as for bug 162, does not help, as this segment is never indexed again.
- Reading every segment again once its plan is stored doubles the reads of a bucket.
- Checking the cursor of every idle slot all the time fetches a small segment several times over in a healthy cluster.
- A durable record of each cut would add a write to every cut, and be lost with the reports.
- Receivers that shared a slot looked out for each other by their reports, with a check before every write. That missed a segment which was deleted before it was reported, and a receiver that had just started.
- If each segment named its predecessor, that would not help a reader who has passed the lost one: the segments that it has read fit together.

An independent check found the last three forms, in about 1 of 150 scripts in which a running receiver is taken for dead and its unreported segments are indexed and deleted. The successor lost a race and moved on; or it stopped, and the old holder
claimed the slot again; or `etg accept-gap` was run while the leader had the lost segments in no stored plan. A single receiver is enough for the last, if a number is lost twice. With the end of the fourth part and the sixth, none of 1,500 such scripts leaves an acknowledged request unread.

Segments that are deleted before any report or stored plan shows them, or together with those reports, leave the log exactly as if they had never been written. [No design can report that loss](../reasons-for-the-limits.md#what-no-design-can-fix). A leader that had
indexed them may still halt. `etg accept-gap` then finds nothing to give up, and the next leader goes on.
The halt after a delayed write has landed in such a hole is listed with that limit. The segment that was indexed is gone and another has its name, so to go on unasked would hide a loss.

**Cost.** A receiver takes three more requests to the log when it starts, and three more before its first write. Those are made while it looks for the ends, as two more round trips made a trace wait over 10 s after a drain on a slow bucket. A request that follows 2 s of rest takes three listings, and so one more round trip.
The backlog of a receiver that was killed and replaced is indexed one interval at a time. After a failed write, the next is preceded by two segments of 4 KiB. A receiver that starts beside a running one with its `--id` adds a slot. So does one that replaces a killed one at another address within ten minutes, unless a later slot is free. Slots are polled for ever.
After such a loss the work halts even if collectors still have the segments. `etg accept-gap` may name a run of over
10,000 numbers, most of which were never used, and the log may gain a slot or two. If a receiver was restarted between the last plan and a lost segment, the run also takes in its intact segments before that one. They are copied, and the traces near them are marked.
A receiver that is fenced off may add a slot. A log that is sealed takes no copies, and the command says so. Reports have five new fields, and the cursors in a plan are a few bytes longer.
The claims raised the store's format to 10 and the protocol to 13.

**Tests.** In `cargo test -p etg-sim --test scripted`: `number_is_used_again`, `nor_after_a_loss_that_no_report_shows`, `get_the_numbers_of_planned_segments`, `a_lost_end_that_only_a_report_shows`, `writes_into_no_hole`, `nor_does_one_that_has_just_written`, `a_newcomer_leaves_the_slot`, `writes_as_soon_as_it_has_started`, `deleted_at_once`, `lost_its_slot_in_a_rest`, `hide_a_request_of_its_successor`, `a_write_that_it_has_given_up`, `taken_for_dead`, `loses_a_race_against_the_old_holder`, `stops_before_the_old_holder`, `nor_does_a_gap_that_is_accepted` and `that_is_lost_twice`. The frozen scenarios `only_a_report_shows_a_lost_end` and `first_write_after_a_drain_on_a_slow_bucket`. With real
processes: `cargo test -p etg --test program replaced::`. Of these, `a_lost_end_stops_the_work_…` is the guard of the leader's halt, and `a_request_that_gets_the_number_…` that of the copies. The scripts `the_leader_halts_at_…` guard that halt and the idle slot's check. The other scripts
pass without those parts, as the simulated operator runs `etg accept-gap` unprompted before they come into play.
