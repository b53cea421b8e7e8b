# KA1. A stopped log drops acknowledged spans by itself

**Status:** fixed

**Found by** a review of the limits, which listed it as one. It is what [NI1](ni1-queue-outlives-the-patience.md) had left.

**How it showed.** A full log that had been stopped for the senders' patience, a lookback and a reach dropped all that it had. Traces whose error still waited in a queue behind a load balancer lost their acknowledged spans, and were marked.

**Cause.** [D7](d7-full-log-outlasts-the-patience.md) let the pin expire, on the ground that no retry could need the log any more. A Collector's queue outlasts its patience, and a balancer sends nothing to a receiver that is not ready. So nothing shows that such a queue exists.
The argument that no design could fix this assumed that the log must take a request some day. Refusing loses nothing that was acknowledged.

**Fix.** The pin never expires. The expiry, the dating of refused requests and the plans that recorded a pin's age are deleted. The status says that the log drops nothing and takes nothing until it gets room or `etg accept-gap` is run.

**Cost.** A stop that nobody attends to lasts for ever, where it lasted 65 minutes or more. Senders drop their newer spans meanwhile, and an alert fires.

**Tests.** `log::a_stopped_log_drops_nothing_until_an_operator_acts` in the simulator, which found a segment trimmed at 372 s before the fix. The planner's `a_full_log_holds_the_clock_for_a_queue_that_outlasts_the_patience` was a known failure, and passes.

**Replaced tests.** `a_stopped_log_takes_requests_again_once_no_retry_can_need_it` and the case D7 demanded the expiry. Both now demand that the log stays stopped, and that it takes every request once an operator has acted. The two other tests of `a_stopped_log` have an operator who comes late, in place of none.
