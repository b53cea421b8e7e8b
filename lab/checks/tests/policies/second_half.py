"""Spans that come 12 s after their trace's first, well within the Collector's `decision_wait` of 30 s. The same go to the Collector.

case=and: `and` of a service and a duration. The later span, from another service, makes the trace slow. The control sends it after 2 s.
case=pair: `and` of two attributes, of which the later span has the second.
"""

import time

from harness import SERVER, give_up, new_trace, option, request, span, until, verdict
from sampling import CONTROL, Collector, both, has, policy, send, settle, start, write_policies

CASE = option("case", "and")
file = write_policies(
    *{
        "and": [both(has("service.name", "checkout"), policy("latency", threshold_ms=1000))],
        "pair": [both(has("service.name", "checkout"), has("outcome", "declined"))],
    }[CASE]
)
(up, backend), collector = start("--policies", file), Collector(file)
traces, ports = [new_trace() for _ in range(50)], [up.port, collector.port]
witness = new_trace()
send(ports, request([span(it, 1, kind=SERVER) for it in traces], "checkout"))
time.sleep(2 if CONTROL else 12)
send(ports, request([span(it, 2, 1, tags={"outcome": "declined"}) for it in traces], "payments"))
send(ports, request([span(witness, 1, kind=SERVER, seconds=2, tags={"outcome": "declined"})], "checkout"))
until(lambda: witness in collector.backend.spans, 120) or give_up("the Collector has not decided")
settle(up, backend)
ours, theirs = backend.count(traces), collector.backend.count(traces)
verdict(ours != theirs, f"of {len(traces)} traces, the Collector exports {theirs} and etg {ours}")
