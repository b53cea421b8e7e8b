"""A steady sender is cut off from a healthy receiver for 20 s, just before it sends its first span of a failing trace.
The trace must be whole. In the control it has delivered another span of that trace before."""

import http.client
import itertools
import time

from cluster import Cluster, Exporter, names, sh
from harness import SERVER, background, give_up, new_trace, option, request, span, until, verdict

cluster, trace = Cluster(), new_trace()
receiver, seen = cluster.receivers[0], cluster.follow()
sh("ip addr add 10.9.0.2/24 dev hub")
healthy = Exporter([receiver.ip])
background(lambda: [(healthy.post(request([span(new_trace())], "web")), time.sleep(0.2)) for _ in itertools.count()])
connection = http.client.HTTPConnection(receiver.ip, 4317, timeout=120, source_address=("10.9.0.2", 0))


def send(one):
    connection.request("POST", "/v1/traces", request([one], "stock"), {"Content-Type": "application/x-protobuf"})
    reply = connection.getresponse()
    reply.read()
    reply.status == 200 or give_up("a request was refused")


for _ in range(60):
    send(span(new_trace()))
    time.sleep(0.5)
send(span(trace if option("control", 0) else new_trace(), 3, 1, name="earlier"))
healthy.deliver(request([span(trace, 1, name="root", kind=SERVER, error=True)], "web"))
receiver.drop("in ip saddr 10.9.0.2", "out ip daddr 10.9.0.2")
sending = background(send, span(trace, 2, 1, name="child"))
time.sleep(20)
receiver.drop()
sending.join()
until(lambda: trace.hex() in seen, 120) or give_up("the trace did not come out")
output, marks = names(cluster)
verdict("child" not in output[trace.hex()], f"the trace has the spans {output[trace.hex()]}; marked: {trace.hex() in marks}")
