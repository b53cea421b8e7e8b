# OT1. A store that was made on a full or small disk loses spans for good

**Status:** fixed

**Found by** an independent check of the operator's tools.

**How it showed.** `etg up` was first started while another program had filled the disk. After that space was freed, all 1,362 failing traces lacked a span from 40 s before their error, with the disk 1% used. A store that was moved to a larger disk lost the same. The traces were marked.

**Cause.** The log's default budget is a third of its room, and that was measured once, when the store was made.

**Fix.** The budget is the larger of that and a third of the least room that the disk has had in the last 30 to 60 s. In a bucket it is 1 TB, wherever the store was made.

**Cost.** None measured. A log may grow beyond its earlier size once its disk allows that.

**Tests.** `program full_disk::a_store_that_was_made_on_a_full_disk_keeps_its_lookback_once_there_is_room`.

**A first form bred a bug (FA4).** It went by the most room that a receiver had ever seen. An independent check of the fix removed another program's file for 15 s. The budget then stayed above the limit, and calm traffic stopped the log in 3 runs of 3. A second form went by the present room, and failed that script too: the planner keeps a budget for a minute, which was enough to fill the log. A program that leaves the room free for longer and then takes it back still stops the log, as it would in a store that was made on the free disk. The tests are `it_falls_at_once_and_rises_only_for_room_that_has_stayed` and `room_that_the_disk_has_had_for_a_moment_does_not_stay_in_the_budget`.
