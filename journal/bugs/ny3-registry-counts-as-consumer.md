# NY3. A schema registry that is called by POST counts as a message's consumer

**Status:** fixed in version 14, for Kafka, Pulsar, RocketMQ, Event Hubs, Service Bus, ActiveMQ and JMS

**Found by** an independent check of backlogs, held traces and small budgets.

**How it showed.** A serializer's POST took 24 of the 30 ms of a Kafka producer's span. 5 of 5 traces left without their consumer, and had no mark.

**Cause.** Since [NA4](na4-plain-worker-is-no-consumer.md), only its method or its times showed that a request had not carried the message.

**Fix.** The producer's `messaging.system` can show that too. If its consumers fetch their messages from the broker, no plain server span beneath a request is one of them.

**Options not taken.** Learning for each queue whether it has consumer spans would cover all systems, but not a queue's first traces, and needs a further kind of signature.

**Cost.** A worker of such a system that has a plain server span, and names a request to a REST proxy as its parent, is no longer recognized.

**What remains.** With another system, RabbitMQ included, such a POST has the same spans as a delivery by HTTP, which the cases of NA4 send.

**Tests.** The hold's `no_plain_server_span_beneath_a_request_consumes_what_consumers_must_fetch`.

**Since version 15**, such a trace [is marked, or earlier traces decide](../which-spans-to-await.md#shapes-with-two-readings).
