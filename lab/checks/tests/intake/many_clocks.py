"""A Collector forwards the live spans of 50 hosts, whose clocks are spread evenly over a minute, to a receiver on a
bucket of 30 ms. It has no queue, and nothing fails. Another service's traces must be out within 10 s, unmarked.
Control: all clocks are right."""

import random
import time

from clients import connect, judge_healthy_service
from cluster import HUB, Cluster, start_collector
from harness import Sender, background, new_trace, now, option, request, sleep_until, span

SPREAD, HOSTS = 0 if option("control", 0) else option("spread", 60), option("hosts", 50)
cluster = Cluster(option("receivers", 3), bucket=True, faulty=True)
(cluster.folder / "flaky").write_text(f"0 {option('latency', 0.03)}")
start_collector(cluster, cluster.receivers[0], "grpc")


def hosts():
    local, due = Sender(4318), now()
    while True:
        host = random.randrange(HOSTS)
        start = time.time() - SPREAD * (host / HOSTS - 0.5)
        local.post(request([span(new_trace(), start=start)], "fleet", {"host.name": f"host-{host}"}))
        sleep_until(due := due + random.expovariate(option("rate", 60)))


background(hosts)
judge_healthy_service(cluster, connect(cluster.receivers[0], HUB), option("seconds", 200), limit=13)
