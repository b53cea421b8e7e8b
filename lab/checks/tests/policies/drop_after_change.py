"""Traces that are sent right after `etg reconfigure` has confirmed a `drop` policy are still exported.

The control sends them 3 s later.
"""

import time

from harness import new_trace, request, span, verdict
from sampling import CONTROL, drop, has, reconfigure, send, settle, start, write_policies

up, backend = start("--policies", write_policies(has("plan", "gold")))
settle(up, backend)
reconfigure(up, "--policies", write_policies(has("plan", "gold"), drop(has("tenant", "private"))))
time.sleep(3 if CONTROL else 0)
traces, tags = [new_trace() for _ in range(10)], {"plan": "gold", "tenant": "private"}
send(up.port, request([span(it, 1, error=number < 5, tags=tags) for number, it in enumerate(traces)]))
settle(up, backend)
verdict(backend.count(traces) > 0, f"of 10 traces that the new policy drops, {backend.count(traces)} are exported")
