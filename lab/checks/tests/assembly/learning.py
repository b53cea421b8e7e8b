"""What earlier traces have shown must make a failing trace wait for its slow span, which comes 12 s after the rest. Default settings.

shape=groups  a queue has two consumer groups, and the second is slow
shape=peer    a call gets its reply, and the peer's server span is slow
by=healthy    30 healthy traces show that. The control makes them fail
by=crowd      30 failing traces show that, and `crowd` other endpoints and peers are then met. The control meets 1,000"""

import time

from harness import CLIENT, CONSUMER, PRODUCER, SERVER, give_up, new_trace, option, request, say, span, until, verdict
from rig import Cluster

shape, by, control = option("shape", "groups"), option("by", "healthy"), option("control", 0)
cluster = Cluster()


def parts(trace, error):
    """The requests that come at once, and the slow one."""
    root = span(trace, 1, name="checkout", kind=SERVER, error=error)
    if shape == "groups":
        queue = {"messaging.system": "kafka", "messaging.destination.name": "orders"}

        def consumer(id, it):
            return request([span(trace, id, 2, f"process by {it}", CONSUMER, tags={**queue, "messaging.consumer.group.name": it})], it)

        return request([root, span(trace, 2, 1, "send", PRODUCER, tags=queue)]) + consumer(3, "mail"), consumer(4, "billing")
    call = {"http.request.method": "POST", "server.address": "billing", "server.port": 80, "http.response.status_code": 202}
    return request([root, span(trace, 2, 1, "POST", CLIENT, tags=call)]), request([span(trace, 4, 2, "POST /bills", SERVER)], "billing")


def settle():
    cluster.send(request([span(last := new_trace(), error=True)]))
    until(lambda: time.sleep(0.5) or cluster.names(last)[0], 120) or give_up("a plain trace is not out")
    for _ in range(16):
        time.sleep(0.5)
        cluster.send(request([span(new_trace())]))


time.sleep(3)
for _ in range(30):
    cluster.send(b"".join(parts(new_trace(), by == "crowd" or bool(control))))
    time.sleep(0.5)
settle()
if by == "crowd":
    # 400 services, each with so many endpoints. Three requests of each fail.
    endpoints = (1000 if control else option("crowd", 4400)) // 400
    for service in list(range(400)) * 3:
        traces = [new_trace() for _ in range(endpoints)]
        cluster.send(
            request([span(it, 1, name="job") for it in traces], "batch")
            + request([span(it, 2, 1, f"GET /{n}", SERVER, error=True) for n, it in enumerate(traces)], f"service-{service}")
        )
        time.sleep(0.01)
    settle()
prompt, slow = parts(trace := new_trace(), True)
cluster.send(prompt)
time.sleep(12)
cluster.send(slow)
settle()
(out, marks), (late, _) = cluster.names(trace), cluster.names(trace, "--late")
say(cluster.etg("show", trace.hex())[1])
verdict(len(out) != 1 or bool(late), f"output {out}, late records {late}, marks: {marks or 'none'}")
