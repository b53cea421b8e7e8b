"""A sender keeps one connection and closes others after a request, as a Collector on HTTP/1 does. Its link is lost for
3 s. Half a minute later it delivers a failing root on a connection that it closes, and is cut off for 20 s. The child
comes after that. The trace must have both spans. Control: the first, short cut is left out."""

import http.client
import itertools
import time

from cluster import Cluster, Exporter, names, sh
from harness import SERVER, background, give_up, new_trace, option, request, span, until, verdict

cluster = Cluster(1)
receiver, seen = cluster.receivers[0], cluster.follow()
sh("ip addr add 10.9.0.2/24 dev hub")


def stay_in_touch():
    other = Exporter([receiver.ip])
    for _ in itertools.count():
        other.post(request([span(new_trace())], "other"))
        time.sleep(0.2)


def connect():
    return http.client.HTTPConnection(receiver.ip, 4317, timeout=60, source_address=("10.9.0.2", 0))


def deliver(connection, one):
    connection.request("POST", "/v1/traces", request([one], "stock"), {"Content-Type": "application/x-protobuf"})
    reply = connection.getresponse()
    reply.read()
    reply.status == 200 or give_up("a request was refused")


def cut(seconds):
    receiver.drop("in ip saddr 10.9.0.2", "out ip daddr 10.9.0.2")
    time.sleep(seconds)
    receiver.drop()


background(stay_in_touch)
kept, closed, trace = connect(), connect(), new_trace()
for second in range(40):
    deliver(kept, span(new_trace()))
    cut(3) if second == 10 and not option("control", 0) else time.sleep(1)
deliver(closed, span(trace, id=1, name="root", kind=SERVER, error=True))
closed.close()
time.sleep(0.2)
background(cut, 20)
time.sleep(1)
deliver(kept, span(trace, parent=1, name="child"))
until(lambda: trace.hex() in seen, 100) or give_up("the trace was not output")
output, marks = names(cluster)
verdict(len(output[trace.hex()]) < 2, f"the trace has {output[trace.hex()]}, and is marked: {trace.hex() in marks}")
