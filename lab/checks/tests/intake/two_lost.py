"""Two of six receivers lose power at once. A sender has all six addresses, and takes the next after each failure: a try hangs for 10 s,
and it rests for 5 s and then 7.5 s. It has the child of a trace whose failing root another sender has delivered. The trace must come out
with both spans. Control: one is lost."""

import itertools
import subprocess
import time

from cluster import Cluster, Exporter, names
from harness import SERVER, background, give_up, new_trace, now, option, request, say, span, until, verdict

cluster = Cluster(6)
ips, seen = [it.ip for it in cluster.receivers], cluster.follow()
front = Exporter(ips[5:])
for n, _ip in enumerate(ips):
    background(
        lambda it: [(it.post(request([span(new_trace())], f"other{it.addresses}")), time.sleep(0.2)) for _ in itertools.count()],
        Exporter(ips[n:]),
    )
for _ in range(3):  # the two must have confirmed the same time
    trace, stock = new_trace(), Exporter(ips, jitter=(1, 1))
    for _ in range(15):
        stock.deliver(request([span(new_trace())], "stock"))
        time.sleep(1)
    front.deliver(request([span(trace, id=1, name="root", kind=SERVER, error=True)], "front"))
    lost, sent_at = cluster.receivers[: 1 if option("control", 0) else 2], now()
    subprocess.run(["ip", "-batch", "-"], input="".join(f"link set {it.link} nomaster\n" for it in lost).encode(), check=True)
    [it.kill() for it in lost]
    time.sleep(1)
    stock.deliver(request([span(trace, parent=1, name="child")], "stock")) or give_up("the child was refused")
    say(
        "the child's tries:",
        [
            (round(began - sent_at, 1), round(ended - sent_at, 1), address, status)
            for began, ended, address, status, *_ in stock.tries
            if began > sent_at
        ],
    )
    until(lambda trace=trace: trace.hex() in seen, 150)
    time.sleep(10)
    output, marks = names(cluster)
    if sorted(output.get(trace.hex(), [])) != ["child", "root"]:
        break
    [it.cut(False) for it in lost]
    cluster.start(lost)
    time.sleep(25)
verdict(
    sorted(output.get(trace.hex(), [])) != ["child", "root"],
    f"the trace came out after {seen.get(trace.hex(), 0) - sent_at:.0f} s with {output.get(trace.hex())}, "
    f"{'marked' if marks else 'unmarked'}",
)
