"""Two gRPC Collectors behind the shipped HAProxy. A receiver is cut off for 10 s. The balancer moves its sender, which stays with the
other. All is healthy from then on.
declared=balanced judges the waits and marks from a minute later. declared=failover then drains the other receiver. Control: the receiver
is paused instead."""

import re
import signal
import time

from balancers import Rig
from harness import now, option, say, verdict

is_failover = option("declared", "balanced") == "failover"
rig = Rig("haproxy", ("grpc", "grpc-shipped"), settings=None if is_failover else ["--balanced"])
c = rig.cluster
time.sleep(15)
other, it = sorted(c.receivers, key=lambda it: int(re.search(r"etg_receiver_connections (\d+)", it.get("/metrics")[1])[1]))
it.signal(signal.SIGSTOP) if option("control", 0) else it.cut()
time.sleep(10), it.cut(False), it.signal(signal.SIGCONT), time.sleep(65)
since, status = now(), c.status()
say([it.get("/readyz") for it in c.receivers], status)
is_failover and (other.signal(signal.SIGTERM), other.process.wait(), c.start([other]))
time.sleep(20)
wrong = rig.check()
ids = [id for id, it in rig.failing.items() if it["at"] > since]
marked, median = sum(it in rig.marks for it in ids), sorted(map(rig.waits.get, ids))[len(ids) // 2]
verdict(
    bool(wrong or marked or median > 15 or "✗" in status),
    f"of {len(ids)} traces begun over a minute after the fault, {marked} are marked, and half wait over {median:.0f} s {wrong}. "
    f"The status was: {status}",
)
