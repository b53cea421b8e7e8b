"""Receivers listen on [::], behind the shipped HAProxy, with `--balanced`. One is cut off for 10 s, and its gRPC sender
moves for good. A minute later no trace may be late or marked. Control: they listen on 0.0.0.0."""

import re
import time

import cluster
from balancers import Rig
from harness import now, option, verdict

cluster.Node.listens_on = "0.0.0.0" if option("control", 0) else "[::]"
rig = Rig("haproxy", ("grpc", "grpc-shipped"), settings=["--balanced"])
time.sleep(15)


def connections(receiver):
    return int(re.search(r"etg_receiver_connections (\d+)", receiver.get("/metrics")[1])[1])


busiest = sorted(rig.cluster.receivers, key=connections)[-1]
busiest.cut()
time.sleep(10)
busiest.cut(False)
time.sleep(65)
since, status = now(), rig.cluster.status()
time.sleep(20)
wrong = rig.check()
later = [id for id, it in rig.failing.items() if it["at"] > since]
marked, median = sum(it in rig.marks for it in later), sorted(map(rig.waits.get, later))[len(later) // 2]
verdict(
    bool(wrong or marked or median > 15),
    f"of {len(later)} traces begun a minute after the cut, {marked} are marked, and half wait over {median:.0f} s {wrong}. {status}",
)
