"""The output topic grows from 2 to 4 partitions between traces and their late records, and the exporter is restarted, which spares the
wait for new metadata.

Each late record must follow its trace in the same partition. With control=1 the topic does not grow.
With demand=warning, the exporter must only warn of that."""

import time

from common import CONTROL, STORE, Kafka, logged, start, stop, up_with_otlp
from harness import ETG, give_up, new_trace, option, request, span, until, verdict

kafka, (cluster, sender), ids = Kafka(), up_with_otlp("--reach-time", "1s"), [new_trace() for _ in range(50)]
topic = kafka.topic("out", 2)


def run():
    return start(ETG, "export", "kafka", "--store", STORE, "--to", topic, log="exporter")


exporter = run()
sender.deliver(request([span(it, 1, error=True) for it in ids]))
until(lambda: len(kafka.consume("out")) == 50, 90) or give_up("nothing is exported")
CONTROL or kafka.grow("out", 4)
stop(exporter), time.sleep(2), run()
sender.deliver(request([span(it, 2, 1) for it in ids]))
until(lambda: len(kafka.consume("out")) == 100, 90) or give_up("no late records are exported")
apart = len({(it.key(), it.partition()) for it in kafka.consume("out")}) - 50
if option("demand", "order") == "warning":
    verdict(apart > 0 and "has grown" not in logged("exporter", ["has grown"], 5), f"{apart} late records lie apart from their traces")
verdict(apart > 0, f"{apart} of 50 late records lie in another partition than their trace")
