# SQ4. A trace with a span in a sender's queue waits for that queue twice

**Status:** open

**Found by** `etg-lab bench target-slow-bucket`.

**How it showed.** At 2M spans/s, traces waited 94 s although no request was over 52 s late.

**Cause.** A row waits until the queue has passed the time at which its last span *entered*, and that span has itself waited in the queue.

**Fix.** None yet. [The entry on queues](../waiting-for-queues.md#why-a-trace-waits-twice) has the ways that were considered.

**Cost.** None.

**Tests.** The simulator's `queues::a_trace_with_a_span_in_the_queue_waits_for_that_queue_only_once` is a known failure. Its trace is output after 143 s, where 83 s would do.
