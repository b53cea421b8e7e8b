"""Files of OTLP with the default reach in lines. A failing trace has 40,000 spans with one start time, and each record is written twice.
In the control it has 30,000."""

import time

from harness import give_up, new_trace, option, request, span, until, verdict
from rig import Cluster, many

size = 30_000 if option("control", 0) else 40_000
cluster = Cluster(files=1, follow=False, start=False)
job, start = new_trace(), time.time()
records = [request(many(job, range(first, first + 500), start=start, step=0)) for first in range(2, size + 2, 500)] + [
    request([span(job, 1, error=True)])
]
for body in records * 2:
    cluster.send(body)
cluster.start_all()
until(lambda: time.sleep(1) or cluster.names(job)[0], 100) or give_up("the trace is not out")
out, marks = cluster.names(job)
verdict(list(map(len, out)) != [size + 1], f"{size + 1} distinct spans came out as {list(map(len, out))}, marks: {marks or 'none'}")
