"""A receiver's link is slow (kbit=) or loses packets (loss=, or large ones with mtu=1) for a while.

Real Collectors queue, and deliver all. Traces may be late, but must be whole (B7, B10, F1). With `or_marked=1` a mark will do.
"""

import time

from balancers import Rig
from harness import option, say, verdict
from outages import limit, lose, use_tls_between_nodes

if option("tls", 0):
    use_tls_between_nodes()
rig = Rig(
    option("lb", "none"),
    option("senders", "grpc,grpc").split(","),
    tls=bool(option("tls", 0)),
    nodes=(option("receivers", 2), 1, 1),
    rate=option("rate", 20),
    pad=option("pad", 1000),
    tick=option("tick", 0.25),
    more=["--lookback", f"{option('lookback', 300)}s"],
)
receiver = rig.cluster.receivers[0]
time.sleep(20)
if not option("control", 0):
    limit(receiver, option("kbit", 0)), lose(receiver, option("loss", 0))
    if option("mtu", 0):
        receiver.drop("in meta length > 1400")
say("the link is bad")
for _ in range(3):
    time.sleep(option("seconds", 60) / 3)
    say(rig.cluster.status()[:200])
limit(receiver, 0), lose(receiver, 0)
say("the link is sound")
time.sleep(10)
wrong = rig.check(200, settle=option("settle", 20))
excused = {"partial, marked"} if option("or_marked", 0) else set()
verdict(bool(set(wrong) - excused), f"{wrong} of {len(rig.failing)} failing traces; Collectors dropped {rig.dropped} requests")
