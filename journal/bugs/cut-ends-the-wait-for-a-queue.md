# A short cut of a sender ends the wait for its queue

**Status:** open
**Known issue:** If a sender whose queue is being waited for is cut off from its healthy receiver for over 2 s, the traces of that queue come out partial and unmarked.

**Found by** the simulator, after the fix of [IN2](in2-collector-falls-behind.md).

**How it showed.** A Collector was 40 s behind, and was cut off for 4 s. Traces came out 2 s into the cut, without the spans in its queue.

**Cause.** A backlog ends 2 s after its sender has fallen silent, unless the receiver was in trouble. That keeps a sender from holding up the others by dying.

**Fix.** None. The backlog could last while its connection answers no probe. But a sender whose machine is lost looks the same, and would then delay all traces for that much longer.

**Tests.** `queues::a_collector_that_is_cut_off_for_a_moment_keeps_its_queue_awaited`, which is a known failure.
