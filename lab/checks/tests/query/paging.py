"""`next` holds a row's number in one index, so paging through two replicas, or across a rebuild, repeats and skips traces."""

import collections
import random
import time

from common import CONTROL, Cluster, Page
from harness import SERVER, Sender, give_up, new_trace, request, span, verdict

up = Cluster(4317)
first, sender, traces = Page(up.store, index="first"), Sender(up.port), []
for _ in range(40):
    # Ten traces fail in each millisecond that has any, as JavaScript's clocks give it. Some get late spans.
    now_ms = int(time.time() * 1000)
    new = [new_trace() for _ in range(200)]
    late = [span(it, parent=1) for it in random.sample(traces[:-1600], min(20, len(traces[:-1600])))]
    sender.deliver(
        request([span(it, id=1, kind=SERVER, error=True, start=(now_ms - number // 10) / 1000) for number, it in enumerate(new)] + late)
    )
    traces += new
    time.sleep(1)
time.sleep(15)
up.stop()
second = Page(up.store, index="second")
for page in (first, second):
    sorted(it["id"] for it in page.search(limit=95)) == sorted(it.hex() for it in traces) or give_up("one server alone is wrong")
found, before, number = collections.Counter(), "", 0
while before is not None:
    reply = (first if CONTROL or number % 2 else second).get("/api/etg/traces", before=before, limit=95)[1]
    found.update(it["id"] for it in reply["traces"])
    before, number = reply["next"], number + 1
twice, missing = sum(it > 1 for it in found.values()), len(traces) - len(found)
verdict(
    bool(twice or missing),
    f"{number} pages of a store of {len(traces)} traces that no longer changes: {twice} come twice, and {missing} never",
)
