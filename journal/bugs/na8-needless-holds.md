# NA8. Whole traces wait for an attempt or a consumer that does not come

**Status:** fixed for gRPC's own attempts. No fix is possible for the rest

**Found by** an independent check of the fixes to the assembly and the policies.

**How it showed.** 20 of 20 whole traces waited 63 s and were marked, in two cases. In one, a gRPC call's deadline passed between two attempts. In the other, one of a queue's 60 healthy messages had had a second consumer.

**Cause.** Since [AS7](as7-unrelated-span-closes-an-end.md), a call that has outlasted its attempts awaits a further one. Since [AS4](as4-healthy-traces-teach-nothing.md), healthy messages show how many consumers to await.

**Fix.** gRPC cancels a running attempt at the deadline, so the span of that comes with the call's. A gRPC call is therefore served by any attempt at the same `rpc.service`, and each attempt is judged by itself.

**Cost.** Four bytes for each span that is examined.

**Why the rest stays.** Other libraries let an attempt run on after its caller has given up. A call that was backing off at its deadline then has the same spans as one whose next attempt is running, until that ends. AS7 is the second history.
Likewise, a message with one consumer has the same spans as one of those that get a second, until that reports. One in 60 did, so a release after the reach would leave as many partial. The manual promises to await as many consumers as the queue has had within a day.

**Tests.** The hold's `a_grpc_call_whose_deadline_passed_between_attempts_awaits_no_further_one`. The case NA8 in `lab/checks` still fails for its queue. With `demand=mark` it demands the mark, and passes.
