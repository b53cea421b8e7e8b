"""A receiver is added while it cannot reach the bucket. A sender that has both receivers' addresses tries it with a trace's child, gives
up after 10 s, and delivers to the other receiver 5 s later. The trace must come out with both spans. Control: the receiver is cut off 5
s after its start, not before it."""

import itertools
import time

from cluster import Cluster, Exporter, names
from harness import SERVER, background, give_up, new_trace, now, option, request, say, span, until, verdict

cluster = Cluster(bucket=True, start=False)
old, new = cluster.receivers
cluster.start([it for it in cluster.nodes if it is not new])
seen, front, trace = cluster.follow(), Exporter([old.ip]), new_trace()
background(lambda: [(front.post(request([span(new_trace())], "front")), time.sleep(0.2)) for _ in itertools.count()])
time.sleep(15)
option("control", 0) or new.drop("out tcp dport 7070")
new.start()
time.sleep(5)
new.drop("out tcp dport 7070")
stock = Exporter([new.ip, old.ip], jitter=(1, 1))
front.deliver(request([span(trace, id=1, name="root", kind=SERVER, error=True)], "front"))
sent_at = now()
stock.deliver(request([span(trace, parent=1, name="child")], "stock")) or give_up("the child was refused")
say(
    "the child's tries:",
    [(round(began - sent_at, 1), round(ended - sent_at, 1), address, status) for began, ended, address, status, *_ in stock.tries],
)
new.drop()
until(lambda: trace.hex() in seen, 120)
time.sleep(10)
output, marks = names(cluster)
say(cluster.etg("show", trace.hex())[1].decode()[:700])
verdict(
    sorted(output.get(trace.hex(), [])) != ["child", "root"],
    f"the trace came out after {seen.get(trace.hex(), 0) - sent_at:.0f} s with {output.get(trace.hex())}, "
    f"{'marked' if marks else 'unmarked'}",
)
