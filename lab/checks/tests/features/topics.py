"""Three topics of different sizes gain partitions under load, also while no cluster runs, and nodes are killed and paused.

One of them is written in transactions, of which some are aborted.
"""

import random
import time

from connectors.common import CONTROL, Kafka, logged
from faults import Cluster, dice
from harness import background, now, option, say
from record import Record, Span, Trace

PARTITIONS = {"orders": 5, "edge": 1, "batch": 2}


def produce() -> None:
    plain = kafka.producer(topic_metadata_refresh_interval_ms=300)
    transactional = kafka.producer(topic_metadata_refresh_interval_ms=300, transactional_id="batch")
    transactional.init_transactions()
    while now() < end:
        spans = []
        for _ in range(100):
            trace, error_at = record.new_trace(), random.randrange(40)
            spans += [(topic, Span(trace, is_error=place == error_at)) for place, topic in enumerate(PARTITIONS)]
        transactional.begin_transaction()
        for topic, it in spans:
            (transactional if topic == "batch" else plain).produce(topic, it.line(), key=it.id)
        transactional.commit_transaction()
        plain.flush()
        if random.random() < 0.1:
            transactional.begin_transaction()
            transactional.produce("batch", Span(Trace(), is_error=True).line())
            transactional.flush()
            transactional.abort_transaction()
        time.sleep(0.05)


def grow() -> None:
    while time.sleep(dice.uniform(4, 10)) or now() < end:
        topic = dice.choice(list(PARTITIONS))
        PARTITIONS[topic] += dice.choice([1, 1, 4])
        say(f"{topic} now has {PARTITIONS[topic]} partitions")
        kafka.grow(topic, PARTITIONS[topic])


kafka, record = Kafka(), Record()
for name, count in PARTITIONS.items():
    kafka.topic(name, count)
streams = f"kafka://{kafka.address}/{','.join(PARTITIONS)}"
cluster = Cluster("--streams", streams, "--input", "lines", "--collectors", 3, "--assemblers", 2)
record.follow()
end = now() + option("seconds", 70)
threads = [background(produce), background(grow)]
CONTROL or cluster.chaos(end, ["collector", "collector", "assembler"])
for thread in threads:
    thread.join()
record.await_output(70)
say(logged())
record.judge_store()
record.conclude()
