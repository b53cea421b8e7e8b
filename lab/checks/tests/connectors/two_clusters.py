"""One store goes to the topic `traces` of two Kafka clusters, with default flags. 57fcce70 gives both every trace. In the control the
exporters have names."""

import time

import common
from common import CONTROL, HOME, STORE, Kafka, logged, start, up_with_otlp
from harness import ETG, new_trace, request, say, span, until, verdict

kafkas = []
for id in ("q1Sh-9_ISia_zwGINzRvyQ", "A1Sh-9_ISia_zwGINzRvyQ"):
    common.HOME = HOME / id
    common.HOME.mkdir()
    kafkas.append(Kafka(cluster_id=id))
common.HOME = HOME
urls = [it.topic("traces") for it in kafkas]
cluster, sender = up_with_otlp("--reach-time", "1s")
exporters = [
    start(ETG, "export", "kafka", "--store", STORE, "--to", url, *["--name", f"n{n}"] * CONTROL, log=f"e{n}") for n, url in enumerate(urls)
]
until(lambda: all(logged(f"e{n}", ["exporting to", "error"]) for n in (0, 1)), 90)
time.sleep(12)
ids = [new_trace() for _ in range(100)]
sender.deliver(request([span(it, error=True) for it in ids]))


def counts():
    return [len(it.consume("traces", 20)) for it in kafkas]


until(lambda: counts() == [100, 100], 30)
say(logged("e0"), logged("e1"))
verdict(counts() != [100, 100], f"the clusters have {counts()} of 100 traces; exit codes {[it.poll() for it in exporters]}")
