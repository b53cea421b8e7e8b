"""Between two pages of a list, a trace of each page gets a late error. Each trace must be listed once.
In the control the late spans are healthy."""

import time
from collections import Counter

from harness import SERVER, Sender, Up, give_up, new_trace, request, span, until, verdict
from query.common import CONTROL

up, traces, first = Up(4317), [new_trace() for _ in range(20)], time.time() - 25
sender = Sender(up.port)
roots = [span(it, 1, kind=SERVER, start=first, seconds=24) for it in traces]
sender.deliver(request(roots + [span(it, 2, 1, error=True, start=first + 2 + number) for number, it in enumerate(traces)]))
until(lambda: len(up.output()[0]) == 20 == len(up.get("/api/etg/traces")[1]["traces"]), 90) or give_up("not all are listed")
newer = up.get("/api/etg/traces?limit=10")[1]
sender.deliver(request([span(it, 3, 2, error=not CONTROL, start=first + at) for it, at in ((traces[0], 23), (traces[-1], 1))]))
until(lambda: sum(it["spans"] == 3 for it in up.get("/api/etg/traces")[1]["traces"]) == 2, 90) or give_up("no late spans are listed")
older = up.get(f"/api/etg/traces?limit=100&before={newer['next']}")[1]
listed = Counter(it["id"] for it in newer["traces"] + older["traces"])
missed, doubled = 20 - len(listed), sum(it > 1 for it in listed.values())
verdict(missed + doubled > 0, f"of 20 traces, {missed} are missed and {doubled} are listed twice")
