"""The shipped nginx.conf with `--sender-retry 3s`. One receiver is restarted. A second after it is ready again, the other is paused. A
Collector gets 50 small requests a second, and a second one two. Each trace has a failing root through the quiet one, and a child 4 s
later through the busy one. Control: 12 s lie between the faults. With bucket=1 the store is in a bucket."""

import itertools
import random
import signal
import time

from balancers import Rig
from cluster import Exporter
from harness import SERVER, background, new_trace, now, option, request, say, span, verdict

rig = Rig("nginx", ("http", "http"), rate=1, tick=0.01, bucket=option("bucket", 0))
c, is_control = rig.cluster, option("control", 0)


def pairs():
    for n in itertools.takewhile(lambda _: rig.is_on, itertools.count()):
        trace, root = new_trace(), random.randbytes(8)
        n % 25 == 0 and rig.add(trace, 0, lag=0, id=root, name="root", kind=SERVER, error=True)
        rig.add(trace, 1, lag=4, parent=root if n % 25 == 0 else None, name="child"), time.sleep(0.02)


took = []


def probe():
    began = now()
    Exporter([rig.lb.ip]).post(request([span(new_trace())], "probe")), took.append(now() - began)


background(pairs), background(lambda: [(background(probe), time.sleep(0.3)) for _ in iter(lambda: rig.is_on, False)]), time.sleep(10)
a, b = c.receivers
for _ in range(2):
    a.kill(), time.sleep(0.3), c.start([a]), time.sleep(12 if is_control else 1)
    b.signal(signal.SIGSTOP), say("paused"), time.sleep(20), b.signal(signal.SIGCONT), time.sleep(15)
wrong = rig.check()
verdict(bool(wrong), f"{wrong} of {len(rig.failing)} traces; the slowest request through nginx took {max(took):.1f} s")
