# NI8. Adding a receiver delays all traces if a sender's clock is slow

**Status:** fixed where a failover is declared

**Found by** an independent check of the fix of IN3.

**How it showed.** With `--balanced --failover 10s`, a receiver was drained, and 100 s later another was added. A prompt sender whose clock was 60 s slow moved to it. All traces then waited 53 s in place of 8 s.

**Cause.** The absence of any receiver counted as a fault that had lasted until now, so it excused the slow clock as a queue.

**Fix.** An absence ends with the declared failover, if some receiver has been healthy ever since and reports no queue (`receive/src/sender_queues/faults.rs`).

**Cost.** A sender that stays at a failed receiver for longer than is declared may not have its queue waited for.

**What remains.** Without `--failover`, or without such a receiver, the wait is as before, as senders may really have been kept out.

**Test.** `a_receiver_that_senders_have_long_left_for_another_excuses_no_slow_clock` in `sender_queues::tests_with_senders`.
