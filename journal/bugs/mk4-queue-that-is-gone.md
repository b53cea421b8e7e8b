# MK4. A queue that is gone holds all traces for 15 s

**Status:** fixed

**Found by** an independent check of waits without a fault.

**How it showed.** A gateway caught up on another connection, while another client took 2.5 s for an upload. Traces then waited for the idle connection's queue.

**Cause.** Any request of 2 s counted as trouble, after which a sender may be resting.

**Fix.** A request that succeeds is trouble only from 5 s on. A queue stays while its own request awaits an answer, and for twice its last upload. The longest wait is 7.7 s.

**Cost.** None.

**Tests.** `a_slow_request_prolongs_the_wait_for_a_queue_only_if_it_has_failed` in `etg-receive`.
