"""A receiver is killed for 50 s beside a healthy one. A sender that has only that address has just delivered the failing roots of some
traces there, and retries their children until it is back. Every trace must come out with both spans.

how=large  the sender's batches have 9 MB. Control: 7 MB
how=resources  it forwards the spans of 3,000 resources. Control: 1,500
how=twice  the receiver is away for 14 s, runs for 2 s between two of the sender's tries, and is then away until 90 s. Control: it is
away throughout
how=busy   the healthy receiver stalls for 0.9 s, 45 times, meanwhile. Control: 12 times"""

import itertools
import signal
import time

from cluster import Cluster, Exporter, names
from harness import SERVER, background, new_trace, now, option, request, say, sleep_until, span, until, verdict

how, is_control = option("how", "large"), option("control", 0)
cluster = Cluster()
lost, seen, count = cluster.receivers[0], cluster.follow(), 1 if how != "resources" else 1500 if is_control else 3000
gateway, other = Exporter([lost.ip], jitter=(1, 1)), Exporter([cluster.receivers[1].ip])
background(lambda: [(other.post(request([span(new_trace())], "other")), time.sleep(0.2)) for _ in itertools.count()])
filler = [span(new_trace(), tags={"db.statement": "x" * 1050}) for _ in range((6200 if is_control else 8000) * (how == "large"))]


def batches(make):
    return [
        b"".join(request([make(n), *filler], f"stock{n}") for n in range(first, min(count, first + 200))) for first in range(0, count, 200)
    ]


for _ in range(4):
    [gateway.deliver(it) for it in batches(lambda n: span(new_trace()))]
    time.sleep(5)
traces = [new_trace() for _ in range(count)]
[gateway.deliver(it) for it in batches(lambda n: span(traces[n], id=1, name="root", kind=SERVER, error=True))]
lost.kill()
lost_at = now()
time.sleep(1)
children = batches(lambda n: span(traces[n], parent=1, name="child"))
sending = [background(gateway.deliver, it) for it in children]


def stall():
    return (cluster.receivers[1].signal(signal.SIGSTOP), time.sleep(0.9), cluster.receivers[1].signal(signal.SIGCONT), time.sleep(0.9))


background(lambda: [stall() for _ in range((12 if is_control else 45) * (how == "busy"))])
if how == "twice" and not is_control:
    sleep_until(lost_at + 14)
    lost.start()
    time.sleep(2)
    lost.kill()
sleep_until(lost_at + {"twice": 90, "busy": 70}.get(how, 50))
lost.start()
[it.join() for it in sending]
say(
    f"all children are acknowledged after {now() - lost_at:.0f} s, in requests of {len(children[0])} bytes; "
    f"{len(seen)} traces were out before"
)
until(lambda: all(it.hex() in seen for it in traces), 120)
time.sleep(10)
output, marks = names(cluster)
partial = [it.hex() for it in traces if sorted(output.get(it.hex(), [])) != ["child", "root"]]
verdict(bool(partial), f"{len(partial)} of {count} traces are partial, {sum(it not in marks for it in partial)} of them without a mark")
