"""A new store with a reach in lines starts on a topic whose two partitions have lost different amounts to retention. A trace's two spans
have the same offset.

Every trace of which both spans are still there must be whole. With control=1 both partitions have lost the same."""

from common import CONTROL, Kafka, etg, line, logged, output, up
from confluent_kafka import TopicPartition
from harness import give_up, new_trace, verdict

kafka = Kafka()
topic, producer, ids = kafka.topic("spans", 2), kafka.producer(), [new_trace().hex() for _ in range(80_000)]
for number, id in enumerate(ids):
    [producer.produce("spans", line(id, id=n + 1, error=n == 0 and number % 100 == 0), partition=n) for n in range(2)]
    number % 10_000 or producer.flush(60)
producer.flush(60) == 0 or give_up("Kafka takes no records")
[
    it.result(60)
    for it in kafka.admin.delete_records(
        [TopicPartition("spans", 0, 30_000 if CONTROL else 1_000), TopicPartition("spans", 1, 30_000)]
    ).values()
]
up("--streams", topic, "--input", "lines", "--reach", 20_000, "--stop-at-end").wait(120) == 0 or give_up(logged())
traces, marks, whole = output(), etg("cat", "--format", "lines")[2], ids[30_000::100]
partial = [id for id in whole if traces.get(id) != [["1", "2"]]]
verdict(
    bool(partial),
    f"{len(partial)} of {len(whole)} traces lack a span that the topic has, "
    f"and {sum(id not in marks for id in partial)} of those have no mark",
)
