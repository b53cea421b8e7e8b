"""One Collector (the shipped settings, gRPC) behind the shipped HAProxy, with `--failover 10s`. So one of two receivers is idle. Both
are cut off from the balancer for longer than the lookback. The Collector delivers everything afterwards. Control: the same cut, but
there is no idle receiver."""

import time

from balancers import Rig
from harness import give_up, option, say, verdict

lookback = option("lookback", 40)
rig = Rig(
    "haproxy",
    ["grpc-shipped"],
    tick=0.5,
    nodes=(2 - option("control", 0), 1, 1),
    more=["--lookback", f"{lookback}s"],
    settings=None if option("declared", 1) else [],
)
c = rig.cluster
time.sleep(15)
[it.drop(f"in ip saddr {rig.lb.ip}", f"out ip daddr {rig.lb.ip}") for it in c.receivers]
time.sleep(10)
rig.is_on = False  # so the queue stays short, and IN3 plays no part
time.sleep(lookback + 40), say(c.status())
[it.drop() for it in c.receivers]
wrong = rig.check()
rig.dropped and give_up("the Collector gave up")
verdict(bool(wrong), f"{wrong} of {len(rig.failing)} traces")
