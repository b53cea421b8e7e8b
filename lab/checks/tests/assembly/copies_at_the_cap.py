"""A failing job has 260,000 spans, and its root comes 15 s after them. Each request is sent twice, as after lost acknowledgements.
The control sends each once."""

import time

from harness import give_up, new_trace, option, request, span, until, verdict
from rig import Cluster, many

cluster, job, size = Cluster(memory="512MB"), new_trace(), 260_000
bodies = [request(many(job, range(first, first + 5000))) for first in range(3, size + 3, 5000)] + [request([span(job, 2, 1, error=True)])]
for body in bodies * (1 if option("control", 0) else 2):
    cluster.send(body)
time.sleep(15)
cluster.send(request([span(job, 1, name="root")]))
cluster.send(request([span(last := new_trace(), error=True)]))
until(lambda: time.sleep(1) or cluster.names(last)[0] and cluster.names(job)[0], 120) or give_up("the traces are not out")
(out, marks), (late, _) = cluster.names(job), cluster.names(job, "--late")
verdict(list(map(len, out)) != [size + 2], f"{list(map(len, out))} of {size + 2} spans, late records {late}, marks: {marks or 'none'}")
