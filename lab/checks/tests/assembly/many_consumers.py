"""A queue has 40 consumer groups, as when each instance has its own. A failing trace must wait for the last, whose span comes 12 s after
the rest. The control has 20."""

import time

from harness import CONSUMER, PRODUCER, SERVER, give_up, new_trace, option, request, span, until, verdict
from rig import Cluster

cluster, groups = Cluster(memory="256MiB"), 20 if option("control", 0) else 40


def parts(trace, name="orders", groups=groups):
    queue = {"messaging.system": "rabbitmq", "messaging.destination.name": name}
    first = request([span(trace, 1, name="checkout", kind=SERVER, error=True), span(trace, 2, 1, "send", PRODUCER, tags=queue)])
    return [
        first,
        *(
            request([span(trace, 3 + n, 2, "process", CONSUMER, tags={**queue, "messaging.consumer.group.name": f"cache-{n}"})], "cache")
            for n in range(groups)
        ),
    ]


def settle():
    cluster.send(request([span(last := new_trace(), error=True)]))
    until(lambda: time.sleep(1) or cluster.names(last)[0], 180) or give_up("a plain trace is not out")
    for _ in range(12):
        time.sleep(0.5)
        cluster.send(request([span(new_trace())]))


time.sleep(3)
for _ in range(30):
    cluster.send(b"".join(parts(new_trace())))
    time.sleep(0.3)
settle()
*prompt, slow = parts(trace := new_trace())
cluster.send(b"".join(prompt))
time.sleep(12)
cluster.send(slow)
until(lambda: time.sleep(1) or cluster.names(trace)[0], 180) or give_up("the trace is not out")
out, marks = cluster.names(trace)
verdict(list(map(len, out)) != [2 + groups], f"the trace has {list(map(len, out))} of {2 + groups} spans, marks: {marks or 'none'}")
