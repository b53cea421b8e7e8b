"""A new store with a reach in lines starts on a topic whose oldest offsets differ, although its lines are level.

Both spans of each trace are the same line of their partitions, counted from the oldest that the topic has.

case=emptied  earlier traffic had filled the partitions unevenly, and retention has deleted all of it
case=markers  both partitions have always had the same lines, and lost the same. One was written in transactions
              of two lines, whose markers take offsets
case=both     as `emptied`, but retention has also deleted the first 5,000 of the level lines of one partition
With control=1 the deleted records took the same offsets in both.
"""

from common import CONTROL, Kafka, etg, line, logged, output, up
from confluent_kafka import TopicPartition
from harness import give_up, new_trace, option, say, verdict

kafka = Kafka()
topic, producer = kafka.topic("spans", 2), kafka.producer()
is_by_markers = option("case", "emptied") == "markers" and not CONTROL
past = [600, 600] if CONTROL or is_by_markers else [600, 900]
if is_by_markers:
    transactional = kafka.producer(transactional_id="writer", retry_backoff_ms=2, linger_ms=0)
    transactional.init_transactions(60)
    for _ in range(past.pop() // 2):
        transactional.begin_transaction()
        for _ in range(2):
            transactional.produce("spans", line(new_trace().hex()), partition=1)
        transactional.commit_transaction(60)
for partition, count in enumerate(past):
    for _ in range(count):
        producer.produce("spans", line(new_trace().hex()), partition=partition)
producer.flush(60)

ids, oldest = [new_trace().hex() for _ in range(200_000)], {}
for number, id in enumerate(ids):
    for n in range(2):
        note = {} if number else {"on_delivery": lambda _, it: oldest.update({it.partition(): it.offset()})}
        producer.produce("spans", line(id, id=n + 1, error=n == 0 and number % 200 == 0), partition=n, **note)
    number % 10_000 or producer.flush(60)
producer.flush(60) == 0 or give_up("Kafka takes no records")
trimmed = 5_000 if option("case", "emptied") == "both" else 0
oldest[0] += trimmed
for deletion in kafka.admin.delete_records([TopicPartition("spans", *it) for it in oldest.items()]).values():
    deletion.result(60)
up("--streams", topic, "--input", "lines", "--reach", 100, "--stop-at-end").wait(120) == 0 or give_up(logged())
traces, marks, failing = output(), etg("cat", "--format", "lines")[2], ids[trimmed::200]
partial = [id for id in failing if traces.get(id) != [["1", "2"]]]
say("oldest offsets:", oldest, "verify:", etg("verify", "--streams", topic))
unmarked = sum(id not in marks for id in partial)
verdict(bool(partial), f"{len(partial)} of {len(failing)} traces lack a span, {unmarked} of them without a mark")
