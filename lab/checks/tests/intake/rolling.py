"""A rolling restart behind the shipped HAProxy, with `--failover 10s`: the next receiver gets SIGTERM as soon as the last one's /readyz
says ready.
Each trace has a failing root, and a child that another service exports 4 s later. Control: 4 s pass between the two."""

import random
import signal
import time

from balancers import Rig
from harness import SERVER, background, new_trace, option, say, verdict

rig = Rig("haproxy", ("grpc", "http", "http"), rate=1, tick=0.1)
c = rig.cluster


def pairs():
    while rig.is_on:
        trace, root = new_trace(), random.randbytes(8)
        (
            rig.add(trace, 0, lag=0, id=root, name="root", kind=SERVER, error=True),
            rig.add(trace, random.choice([1, 2]), lag=4, parent=root, name="child"),
        )
        time.sleep(0.05)


background(pairs), time.sleep(8)
for it in c.receivers * 3:
    (
        it.signal(signal.SIGTERM),
        it.process.wait(),
        time.sleep(random.uniform(0, 1) + option("away", 3.0)),
        c.start([it]),
        say(it.name, "is ready again"),
    )
    time.sleep(4 * option("control", 0))
wrong = rig.check()
verdict(bool(wrong), f"{wrong} of {len(rig.failing)} traces")
