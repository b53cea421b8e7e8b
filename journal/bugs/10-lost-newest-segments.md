# 10. After a log loses its newest segments, new requests are acknowledged and never read

**Status:** fixed

**How it showed.** The log was put back from a copy that lacked 100 requests. Of 150 failing traces that were acknowledged afterwards, 100 were never
output, under a green status.

**Cause.** A receiver joined its slot at the end that a listing showed, and so used numbers again that the plans had passed.

**Fix.** A receiver reads the newest plan when it starts, and joins no slot that ends before the place up to which that plan has read it. It refuses
requests as retryable, and goes on by itself once `etg accept-gap` has closed the run. Other slots' receivers are not affected. A receiver that was
running at the time of the loss writes beyond a hole, which readers have always noticed.

**Cost.** A receiver's start takes a search for the newest plan, about 30 requests in a bucket. Its refusals are an outage, so the first traces after
`etg accept-gap` wait up to 55 s. Segments that were indexed but in no plan yet, which is at most the last second's, are not covered: see
bugs [162](162-cached-segment-hides-its-replacement.md) and [190](190-number-is-used-again-before-its-plan.md).

**Tests.** `cargo test -p etg --test program replaced::a_receiver_does_not_write`, and the frozen scenario `segment_number_is_used_again`.
