"""The topic gains partitions while the Kafka exporter, without shares, sends large traces. Each trace's pieces should lie in one
partition. The control adds none.
librdkafka's refresh of metadata is set to 200 ms, so that it need not be awaited for five minutes."""

import collections
import time

from common import CONTROL, STORE, STREAMS, Kafka, files, line, logged, start, up
from harness import ETG, give_up, new_trace, verdict

kafka, (file,) = Kafka(), files(1)
target = kafka.topic("out", 2)
for _ in range(30):
    id = new_trace().hex()
    file.write(b"".join(line(id, id=n + 1, error=True, tags="&pad=" + "x" * 5000) for n in range(2000)))
up("--streams", STREAMS, "--reach", 3000).wait(120)
exporter = start(
    ETG, "export", "kafka", "--store", STORE, "--to", target, log="exporter", env={"ETG_KAFKA_TOPIC_METADATA_REFRESH_INTERVAL_MS": "200"}
)
for count in range(3, 200):
    if exporter.poll() is None and not CONTROL:
        kafka.grow("out", count), time.sleep(0.5)
exporter.wait(200) == 0 or give_up(logged("exporter"))
partitions = collections.defaultdict(set)
[partitions[it.key()].add(it.partition()) for it in kafka.consume("out")]
apart = sum(len(it) > 1 for it in partitions.values())
verdict(apart > 0, f"{apart} of {len(partitions)} traces have pieces in several partitions")
