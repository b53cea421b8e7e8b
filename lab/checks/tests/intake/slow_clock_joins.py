"""`--balanced`. One of two receivers is scaled down cleanly. 100 s later another is added, and a prompt sender whose clock is 60 s slow
moves to it. Nothing was ever queued. Control: a right clock."""

import itertools
import signal
import time

from cluster import Cluster, Exporter
from harness import SERVER, background, new_trace, now, option, request, say, span, verdict

c = Cluster(3, settings=["--balanced", "--failover", "10s"], start=False)
stays, leaves, joins = c.receivers
c.start([it for it in c.nodes if it is not joins])
seen, sent, other, canary = c.follow(), {}, Exporter([leaves.ip]), Exporter([stays.ip])
background(
    lambda: [
        (other.post(request([span(new_trace(), start=time.time() - 60 * (not option("control", 0)))], "other")), time.sleep(0.1))
        for _ in itertools.count()
    ]
)
background(
    lambda: [
        (canary.post(request([span(it := new_trace(), kind=SERVER, error=True)], "canary")), sent.update({it.hex(): now()}), time.sleep(1))
        for _ in itertools.count()
    ]
)
time.sleep(10), leaves.signal(signal.SIGKILL if option("kill", 0) else signal.SIGTERM), time.sleep(2)
other.addresses = [stays.ip]
time.sleep(100), c.start([joins])
other.addresses, joined = [joins.ip], now()
time.sleep(70)
waits = [(at, seen.get(id, now()) - at) for id, at in list(sent.items())]
say(" ".join(f"{at:.0f}:{wait:.0f}" for at, wait in waits[::5]))
worst = max(wait for at, wait in waits if at > joined - 20)
verdict(worst > 16, f"after the new receiver has joined, the longest wait is {worst:.0f} s")
