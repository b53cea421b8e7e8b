# A short cut of a sender ends the wait for its queue

**Status:** fixed

**Found by** the simulator, after the fix of [IN2](in2-collector-falls-behind.md).

**How it showed.** A Collector was 40 s behind, and was cut off for 4 s. Traces came out 2 s into the cut, without the spans in its queue.

**Cause.** A backlog ends 2 s after its sender has fallen silent, unless the receiver was in trouble. That keeps a sender from holding up the others by dying.

**Fix.** The backlog lasts while its connection answers no probe, for at most 15 s. A longer cut still ends it.

**Cost.** A sender whose machine is lost while it has a backlog looks the same, and delays all traces by 13 s more, once.

**Tests.** `queues::a_collector_that_is_cut_off_for_a_moment_keeps_its_queue_awaited`.
