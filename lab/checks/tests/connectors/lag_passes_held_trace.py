"""The error at offset 0 of a topic lacks its parent, so its trace is held. The group `etg` must not say that every error trace far
beyond it is output.

With control=1 the error has no parent."""

import time

from common import CONTROL, Kafka, output, up
from confluent_kafka import Consumer, TopicPartition
from harness import new_trace, request, span, verdict

kafka, id, furthest = Kafka(), new_trace(), 0
up("--streams", kafka.topic("spans"))
producer, watcher = kafka.producer(), Consumer({**kafka.config, "group.id": "etg"})
producer.produce("spans", request([span(id, 2, None if CONTROL else 1, error=True)]))
for _ in range(50):
    [producer.produce("spans", request([span(new_trace())])) for _ in range(10)]
    producer.flush(), time.sleep(1)
    offset = watcher.committed([TopicPartition("spans", 0)], 60)[0].offset
    furthest = furthest if id.hex() in output() else offset
verdict(furthest > 100, f"while the error at offset 0 was not output, the group's offset reached {furthest}, at 10 records a second")
