"""One Kafka broker with its default settings, but for the replication of its own topics."""

import subprocess

from confluent_kafka.admin import AdminClient, NewTopic
from harness import CACHE, SCRATCH, give_up, listens, until
from outside import start

BROKER = "127.0.0.1:9092"
(SCRATCH / "kafka.properties").write_text(
    "\n".join(
        [
            "process.roles=broker,controller",
            "node.id=1",
            "controller.quorum.voters=1@127.0.0.1:9093",
            "controller.listener.names=CONTROLLER",
            f"listeners=PLAINTEXT://{BROKER},CONTROLLER://127.0.0.1:9093",
            f"log.dirs={SCRATCH}/kafka",
            "offsets.topic.replication.factor=1",
            "offsets.topic.num.partitions=1",
            "transaction.state.log.replication.factor=1",
            "transaction.state.log.min.isr=1",
            "transaction.state.log.num.partitions=1",
        ]
    )
)
java = ["java", "-Xmx512m", "-cp", f"{CACHE}/kafka-4.4.0/*"]
subprocess.run(
    [*java, "kafka.tools.StorageTool", "format", "-t", "AAAAAAAAAAAAAAAAAAAABg", "-c", SCRATCH / "kafka.properties"],
    check=True,
    capture_output=True,
)
start("kafka", *java, "kafka.Kafka", SCRATCH / "kafka.properties")
until(lambda: listens(9092), 120) or give_up("Kafka did not start")
admin = AdminClient({"bootstrap.servers": BROKER})


def create_topic(name, partitions):
    admin.create_topics([NewTopic(name, partitions)])[name].result(60)
