# 290. Receivers acknowledged requests into the gap of a slot that had lost all its segments

**Status:** fixed

**How it showed.** An independent check deleted all segments beside a running receiver. Five intact requests that were acknowledged while `etg accept-gap` waited for its answer were never output.
When the command was killed just after it had recorded the gap, a second run found nothing to do, and no later request was ever output. The status had a tick.

**Cause.** Such a slot no longer shows where it ended, so its gap reaches a billion numbers further. Only the raised floor keeps receivers out of that, and it came last.

**Fix.** After the confirmation the command makes the log's ID unreadable, which every writer reads after each segment (`Log::fence`). It then lists the slot again, and starts over with a smaller gap if a segment
has come. Otherwise it records the gap, raises the floor, and writes the ID again. A later run raises the floor past such a gap whatever the slot has by then.

An independent reading found that a writer reads the floors and the ID at once, and so could get the old floor and the restored ID. The fence now stays for 6 s after the floor has risen, and a writer whose two reads took 3 s reads the floors again.
That rests on its monotonic clock. If its machine is suspended between the two, it starts again without acknowledging ([343](343-suspended-machine.md)). To read one after the other would cost every write to a bucket a round trip.

**Cost.** Receivers refuse requests for about 6 s, and after an interruption until the command is run again. The status names it.

**Tests.** `cargo test -p etg --test program the_gap_of_a_wiped_slot`, and `cargo test -p etg-log -- a_wiped_slot the_fence_has_fallen`.
