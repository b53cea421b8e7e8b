"""Four changes of the policies within a hold lose the held traces that the first policies keep.

The control makes three changes.
"""

import time

from harness import new_trace, request, span, verdict
from sampling import CONTROL, has, reconfigure, send, settle, start, write_policies

up, backend = start("--policies", write_policies(has("tenant", "a")))
traces = [new_trace() for _ in range(50)]
send(up.port, request([span(it, 2, 1, tags={"tenant": "a"}) for it in traces]))
time.sleep(10)
for number in range(3 if CONTROL else 4):
    reconfigure(up, "--policies", write_policies(has("tenant", f"b{number}")))
    time.sleep(3)
send(up.port, request([span(it, 1) for it in traces]))
settle(up, backend)
verdict(backend.count(traces) < 50, f"of 50 traces that matched when they entered, {backend.count(traces)} are kept")
