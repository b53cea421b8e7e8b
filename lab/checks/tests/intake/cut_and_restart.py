"""NC3's case, in which the receivers are also restarted during the cut, one after the other, as an operator might try. Control: no
restart."""

import signal
import time

from balancers import Rig
from harness import give_up, option, say, verdict

lookback = option("lookback", 40)
rig = Rig(
    "haproxy",
    ["grpc-shipped"],
    tick=0.5,
    nodes=(2, 1, 1),
    more=["--lookback", f"{lookback}s"],
    settings=None if option("declared", 1) else [],
)
c = rig.cluster
time.sleep(15)
[it.drop(f"in ip saddr {rig.lb.ip}", f"out ip daddr {rig.lb.ip}") for it in c.receivers]
time.sleep(10)
rig.is_on = False  # so the queue stays short, and IN3 plays no part
for it in c.receivers * (not option("control", 0)):
    it.signal(signal.SIGTERM), it.process.wait(), c.start([it]), time.sleep(5)
time.sleep(lookback + 80), say(c.status())
[it.drop() for it in c.receivers]
wrong = rig.check()
rig.dropped and give_up("the Collector gave up")
verdict(bool(wrong), f"{wrong} of {len(rig.failing)} traces")
