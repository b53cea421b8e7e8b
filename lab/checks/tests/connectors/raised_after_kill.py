"""The Kafka exporter is killed within a transaction, and started again with more --shares. The control starts it with the same."""

import random
import signal
import time

from common import CONTROL, STORE, STREAMS, Kafka, files, line, logged, start, stop, up
from confluent_kafka import IsolationLevel, TopicPartition
from confluent_kafka.admin import OffsetSpec
from harness import ETG, background, give_up, new_trace, now, say, until, verdict

kafka, (file,) = Kafka(), files(1)
target = kafka.topic("out", 4)
up("--streams", STREAMS, "--follow", "--reach-time", "1s")
background(lambda: [file.write(line(new_trace().hex(), error=True)) and time.sleep(0.02) for _ in iter(int, 1)])


def launch(shares):
    return start(ETG, "export", "kafka", "--store", STORE, "--to", target, "--shares", shares, log="exporter")


def end(level):
    return (
        kafka.admin.list_offsets({TopicPartition("out-bookmarks", 0): OffsetSpec.latest()}, isolation_level=level)[
            TopicPartition("out-bookmarks", 0)
        ]
        .result(10)
        .offset
    )


exporter = launch(1)
until(lambda: len(kafka.consume("out")) > 100, 90) or give_up("nothing is exported")
for _ in range(2000):  # the pauses only find a moment at which a transaction is open
    time.sleep(random.uniform(0, 0.03)), exporter.send_signal(signal.SIGSTOP), time.sleep(0.05)
    if all(end(IsolationLevel.READ_COMMITTED) < end(IsolationLevel.READ_UNCOMMITTED) and not time.sleep(0.5) for _ in "12"):
        break
    exporter.send_signal(signal.SIGCONT)
else:
    give_up("no transaction was open")
stop(exporter)
launch(1 if CONTROL else 2), file.write(line(id := new_trace().hex(), error=True))
began = now()
until(lambda: time.sleep(1) or id.encode() in {it.key() for it in kafka.consume("out")}, 200)
say(logged("exporter", count=2))
verdict(now() - began > 40, f"the next trace reached the topic after {now() - began:.0f} s")
