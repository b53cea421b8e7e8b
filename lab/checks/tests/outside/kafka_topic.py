"""The exporter is started before its topic is created with 12 partitions, or in the control after that."""

import time

from broker import BROKER, admin, create_topic
from harness import ETG, SCRATCH, SERVER, Sender, Up, new_trace, request, say, span, verdict
from outside import IS_CONTROL, start

up = Up(4317)
IS_CONTROL and create_topic("errors", 12)
start("export", ETG, "export", "kafka", "--store", up.store, "--to", f"kafka://{BROKER}/errors", "--shares", "4")
assert Sender(4317).deliver(request([span(new_trace(), kind=SERVER, error=True)]))
time.sleep(30)
say((SCRATCH / "export.log").read_text().strip())
topic = admin.list_topics(timeout=10).topics.get("errors")
verdict(
    topic and len(topic.partitions) != 12,
    f"the topic has {len(topic.partitions)} partitions" if topic else "the exporter waits for its topic",
)
