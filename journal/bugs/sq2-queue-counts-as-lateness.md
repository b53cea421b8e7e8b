# SQ2. While writes are slow, a queue counts as a late sender too

**Status:** fixed

**Found by** reading the plans of `etg-lab bench target-slow-bucket`.

**How it showed.** Beside the outages of a queue were those of a late sender, which began 3 s earlier and ended 3 s later.

**Cause.** A sender does not count as late if receivers have reported as long a queue. But the planner took the queue's length at the start of the block, and on a slow bucket a request comes seconds after that.

**Fix.** The receiver notes by how much it is holding time back whenever it notes a late sender. The planner goes by that, as far as it has recorded the queue. To allow for the block's whole time instead would have hidden a second sender that is a few seconds later.

**Cost.** One more notice beside each of a late sender, in stores of version 16.

**Test.** `cargo test -p etg-planner a_sender_is_not_late_by_the_queue`.
