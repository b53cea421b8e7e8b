# SQ1. While writes are slow, no trace is released until the queues are gone

**Status:** fixed

**Found by** `etg-lab bench target-slow-bucket`, and by a sale at 6M spans/s on shared machines.

**How it showed.** The settled time stood still for 80 s, although the slowest Collector kept advancing. On the shared machines it stood still until the traffic had ended, while no Collector was over 12 s behind.

**Cause.** A stall or a slow write is dated from the time that its receiver has confirmed, which with a queue is the queue's head. Traces then waited until the queue had passed the write's end. Each further slow write did the same.

**Fix.** If a queue is recorded already, the wait for such a delay overlaps with it. A further queue that shows during that wait is dated back to its head, as in a failover, so that the overlap hides none.

**Cost.** While a queue is recorded, traces wait until each slow write is done, even if it is brief.

**Tests.** In `etg-planner`: `delays_that_go_on_add_next_to_nothing`, and `the_queue_that_a_slow_write_leaves_is_awaited`.
