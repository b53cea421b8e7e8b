# The queue of a sender that is cut off is not awaited

**Status:** fixed for that sender's own traces

**Found by** reading the code.

**How it showed.** It was not reproduced on the real program. In a model, a Collector with a queue of 20 s is cut off for a minute, and then needs over a minute to catch up.

**Cause.** All traces wait for such a queue for only 15 s. The sender's own were exposed from the start of the silence until one backoff after it, which leaves out both ends of the queue.

**Fix.** A silence is noted from the head of the sender's queue on. Afterwards its connection stays exposed for as long as its lag is above what it was, and shrinks (`receive/src/sender_queues/cut.rs`).

**Cost.** Those traces wait longer, and are marked.

**What remains.** A trace that has no span from that sender yet does not wait beyond the 15 s. A sender that is cut off looks like one that has died, and no sender may hold up the others by dying. The queue is also lost sight of if the sender returns on a new connection after over a minute.

**Test.** `cargo test -p etg-receive the_own_traces_of_a_collector_that_is_cut_off`.
