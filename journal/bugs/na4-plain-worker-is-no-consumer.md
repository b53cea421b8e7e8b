# NA4. A worker's plain server span is no consumer

**Status:** fixed

**Found by** an independent check of the fixes to the assembly and the policies.

**How it showed.** A worker's server span lay beneath the producer's call to Redis, or beneath its HTTP request. 20 whole traces were held and marked. The queue was then excused, and the next 20 left partial without a mark. After an upgrade, a queue whose broker had counted as a group had all its failing traces held.

**Cause.** The fix of [AS7](as7-unrelated-span-closes-an-end.md) let no plain server span beneath any call consume a message.

**Fix.** Such a span is a consumer again, unless there is evidence that its call did not carry the message. The call must be an HTTP or RPC request, and either a GET or HEAD, or over in the first half of its parent.

**Options not taken.** Tallying such spans as answers would stop the excuse, but hold those queues' traces for good. Undoing that part of AS7 would let a schema registry close the end again.

**What remains.** This is a judgement from the shape of a trace. A POST to a registry that ends in the second half of the producer's span counts as a consumer, as it did in version 13, unless the messaging system rules that out ([NY3](ny3-registry-counts-as-consumer.md)). A plain worker beneath a request that looks like a side call still shows this bug.

**Tests.** The hold's `a_plain_server_span_beneath_the_call_that_has_sent_a_message_is_its_consumer`.

**Since version 15**, such a trace [is marked, or earlier traces decide](../which-spans-to-await.md#shapes-with-two-readings).
