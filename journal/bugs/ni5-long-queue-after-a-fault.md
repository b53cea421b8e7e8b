# NI5. The wait for a fault's queue ends after about two minutes

**Status:** fixed

**Found by** an independent check of the fix of IN3.

**How it showed.** A Collector on HTTP/1 got 33 requests a second, and its only receiver was away for 60 s. All waiting traces were released 129 s after the receiver's start, while the queue still drained.
60 to 234 of 1,184 traces were partial, and unmarked.

**Cause.** A fault excuses only senders that appear within a backoff of it. So the track of a connection that opened later took the queue's lag for usual. The excused tracks of its group and resource adopted that guess.

**Fix.** A track in an excused recovery adopts a usual lag only from a track that has itself followed an excused recovery to its end (`receive/src/sender_queues/track.rs`).

**What failed.** Adopting none at all. With a slow clock and many resources, time was then still held back by the clock's error after the queue had drained, as each resource's track had to find that out by itself.

**Cost.** Traces wait for the whole queue, as documented.

**What remains.** A track that begins in a second fault can adopt such a guess before its recovery is excused. The sender's older tracks still hold time back then.

**Test.** `a_connection_that_opens_long_after_a_fault_does_not_end_the_wait_for_its_queue` in `sender_queues::tests_with_senders`.
