"""No fault. One pod's clock is 20 s behind, and it has spans only now and then. Once that age has stood still for a minute, another
service's traces must be out in time, and unmarked.

With `shared=1` a steady pod at another receiver has the same resource. Otherwise the pod itself was steady before its clock stood still.
Control: its clock is right."""

import time

from clients import connect, judge_healthy_service
from cluster import HUB, Cluster, Exporter
from harness import background, new_trace, now, option, request, span

cluster = Cluster(2)


def send(sender, seconds, every, behind):
    began = now()
    while now() < began + seconds:
        sender.post(request([span(new_trace(), start=time.time() - behind)], "shop"))
        time.sleep(every)


steady, other = (Exporter([it.ip]) for it in cluster.receivers)
behind = 0 if option("control", 0) else 20
if option("shared", 0):
    background(send, steady, 900, 0.5, 0)
    background(send, other, 900, 8, behind)
else:
    background(lambda: (send(steady, 12, 0.5, 0), time.sleep(20), send(steady, 900, 8, behind)))
time.sleep(option("after", 130))
judge_healthy_service(cluster, connect(cluster.receivers[0], HUB), option("seconds", 48), limit=10)
