"""Two senders with the same resource know only one receiver, which is killed for 40 s. One retries as soon as it is back, and the other
rests for 40 s more. A trace begins in between, with its failing root at a healthy receiver and its child in the second sender's queue.
It must be whole or marked. Control: the second sender does not rest."""

import itertools
import time

from cluster import Cluster, Exporter, names
from harness import SERVER, background, give_up, new_trace, option, request, span, until, verdict


def keep_sending(sender, service):
    background(lambda: [(sender.deliver(request([span(new_trace())], service)), time.sleep(0.5)) for _ in itertools.count()])


cluster, trace = Cluster(), new_trace()
(lost, healthy), seen = cluster.receivers, cluster.follow()
keep_sending(Exporter([healthy.ip]), "front")
keep_sending(Exporter([lost.ip]), "stock")
time.sleep(10)
Exporter([lost.ip]).deliver(request([span(new_trace())], "stock"))
lost.kill()
time.sleep(40)
cluster.start([lost])
Exporter([lost.ip]).deliver(request([span(new_trace())], "stock"))
time.sleep(22)
Exporter([healthy.ip]).deliver(request([span(trace, 1, name="root", kind=SERVER, error=True)], "front"))
option("control", 0) or time.sleep(18)
Exporter([lost.ip]).deliver(request([span(trace, 2, 1, name="child")], "stock"))
until(lambda: trace.hex() in seen, 120) or give_up("the trace did not come out")
output, marks = names(cluster)
spans, is_marked = sorted(output[trace.hex()]), trace.hex() in marks
verdict(spans != ["child", "root"] and not is_marked, f"the trace has the spans {spans}; marked: {is_marked}")
