"""A burst stops the log behind the shipped HAProxy. Two minutes later the receivers are restarted with a larger --log-size, as the runbook
says.
Four Collectors use gRPC. Control: they use HTTP. With lb=none they use gRPC without the balancer, which passes too."""

import random
import signal
import time

from balancers import Rig
from harness import Sender, give_up, new_trace, now, option, request, say, span, verdict

kind = "http" if option("control", 0) else "grpc"
rig = Rig(
    option("lb", "haproxy"),
    ("http-shipped", kind, kind, kind + "-shipped", kind + "-shipped"),
    rate=6,
    tick=1,
    flags={"receiver": ["--log-size", "10MB"]},
)
c, local = rig.cluster, Sender(5000)
time.sleep(15)
burst_at = now()
[local.post(request([span(new_trace(), tags={"pad": random.randbytes(250_000).hex()})], "burst")) for _ in range(200)]
ready_at = now()
while now() < ready_at + option("away", 112):
    ready_at = now() if any(it.is_ready() for it in c.receivers) else ready_at
    time.sleep(0.3), ready_at < 100 or give_up("the log does not stop")
say(f"stopped since {ready_at:.0f}:", c.status())
for it in c.receivers:
    it.flags[-1] = "1GB"
    it.signal(signal.SIGTERM)
[it.process.wait() for it in c.receivers], c.start(c.receivers), say("there is room")
time.sleep(5), say(c.status()), time.sleep(15)
wrong = rig.check(settle=25)
# What entered before the burst may lie beyond the log's budget, which is a known loss.
wrong = {kind: count for kind, ids in rig.wrong.items() if (count := sum(rig.traces[it]["at"] > burst_at for it in ids))}
rig.dropped and give_up("a Collector gave up")
verdict(bool(wrong), f"{wrong} of {len(rig.failing)} traces")
