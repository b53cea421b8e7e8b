"""The backend never answers a request that has one certain trace, and accepts all others at once. New traces must go on. With control=1
it answers 400."""

import time

from common import CONTROL, Backend, export_otlp, up_with_otlp
from harness import new_trace, now, request, span, verdict


def judge(_, spans):
    if any(it.name == "poison" for it in spans):
        time.sleep(0 if CONTROL else 40)
        return 400, b"", {}


(cluster, sender), backend, sent = up_with_otlp("--reach-time", "1s"), Backend(judge), {}
export_otlp(backend.url)
for turn in range(1200):
    ids = [new_trace() for _ in range(10)]
    sender.deliver(
        request([span(it, error=True) for it in ids] + [span(new_trace(), name="poison", error=True)] * (turn == 50))
    ) and sent.update({it.hex(): now() for it in ids})
    time.sleep(0.1)
arrived = {it.trace_id.hex(): at for at, it in reversed(list(backend.spans[""]))}
longest = max(arrived.get(id, now()) - at for id, at in sent.items())
verdict(
    longest > 75, f"good traces have waited up to {longest:.0f} s, and {len(sent.keys() - arrived.keys())} of {len(sent)} have not arrived"
)
