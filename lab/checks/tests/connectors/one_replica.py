"""Three brokers, and a topic with three replicas. The broker that leads the exporter's checkpoint topic is lost, and comes back with an
empty disk.

The export must go on meanwhile, and write each trace once. The brokers have Kafka's own default.replication.factor of 1, or with
control=1 of 3."""

import collections
import shutil
import subprocess

from common import CONTROL, HOME, JAVA, STORE, Kafka, logged, start, stop, up_with_otlp
from confluent_kafka import ElectionType, TopicPartition
from confluent_kafka.admin import NewTopic
from harness import ETG, give_up, new_trace, request, say, span, until, verdict

kafka = Kafka(3, f"default.replication.factor={3 if CONTROL else 1}\n")
kafka.admin.create_topics([NewTopic("out", 3, 3)])["out"].result(60)
cluster, sender = up_with_otlp("--reach-time", "1s")


def run():
    return start(ETG, "export", "kafka", "--store", STORE, "--to", f"kafka://{kafka.address}/out", log="exporter")


exporter = run()


def keys():
    return collections.Counter(it.key().decode() for it in kafka.consume("out", 20))


def send():
    ids = [new_trace() for _ in range(100)]
    sender.deliver(request([span(it, error=True) for it in ids])) or give_up("a request was refused")
    return {it.hex() for it in ids}


first = send()
until(lambda: first <= keys().keys(), 90) or give_up("nothing is exported", logged("exporter"))
bookmarks = kafka.admin.list_topics("out-bookmarks", 30).topics["out-bookmarks"].partitions[0]
say("the checkpoint topic has the replicas", bookmarks.replicas)
stop(kafka.processes[lost := bookmarks.leader])
second = send()
goes_on = until(lambda: second <= keys().keys(), 75)
say("with one broker down, the export", "goes on" if goes_on else "stands still")
shutil.rmtree(HOME / f"broker-{lost}")
subprocess.run(
    JAVA + ["kafka.tools.StorageTool", "format", "-t", "q1Sh-9_ISia_zwGINzRvyQ", "-c", f"{HOME}/{lost}.properties"],
    check=True,
    capture_output=True,
)
kafka.start(lost)
third = send()
if (
    not until(lambda: first | second | third <= keys().keys(), 25)
    and kafka.admin.list_topics("out-bookmarks", 30).topics["out-bookmarks"].partitions[0].leader < 0
):
    say("the checkpoint topic has no leader, so the operator has one elected, and restarts the exporter")
    say([it.result(30) for it in [kafka.admin.elect_leaders(ElectionType.UNCLEAN, [TopicPartition("out-bookmarks", 0)])]])
stop(exporter)
run()
has_ended = until(lambda: first | second | third <= keys().keys(), 90)
twice = sum(count > 1 for count in keys().values())
say(logged("exporter", ["export: "], 5))
verdict(
    bool(twice or not goes_on or not has_ended),
    f"the export {'went on' if goes_on else 'stood still'} while one broker of three was down; "
    f"afterwards {twice} of 300 traces are in the topic twice",
)
