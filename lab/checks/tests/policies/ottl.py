"""OTTL conditions that `etg` accepts and reads differently from the Collector. The same spans go to both.

case=prefix: keep errors, but drop what is not under /api. The failed requests have a database span, which has no route. The control has
none.
case=array: keep requests with a debugging header, which by convention is an array. The control sends it as text.
"""

import time

from harness import SERVER, field, give_up, new_trace, option, request, span, until, verdict
from sampling import CONTROL, Collector, drop, ottl, policy, send, start, write_policies

IS_PREFIX, HEADER = option("case", "prefix") == "prefix", "http.request.header.x-debug"
file = write_policies(
    policy("status_code", status_codes=["ERROR"]),
    drop(ottl('not HasPrefix(span.attributes["http.route"], "/api")'))
    if IS_PREFIX
    else ottl(f'IsMatch(span.attributes["{HEADER}"], "true")'),
    decision_wait="2s",
)
(up, backend), collector, traces, witness = start("--policies", file), Collector(file), [new_trace() for _ in range(50)], new_trace()
route, header = {"http.route": "/api/seats"}, field(1, "true") if CONTROL else field(5, field(1, field(1, "true")))
spans = [span(it, 1, kind=SERVER, error=IS_PREFIX, tags=route, extra=field(9, field(1, HEADER) + field(2, header))) for it in traces]
spans += [span(it, 2, 1, name="SELECT seats") for it in traces if IS_PREFIX and not CONTROL]
send([up.port, collector.port], request(spans))
time.sleep(2)
send([up.port, collector.port], request([span(witness, kind=SERVER, error=True, tags=route)]))
until(lambda: witness in backend.spans and witness in collector.backend.spans, 120) or give_up("the witness did not come out")
time.sleep(2)
ours, theirs = backend.count(traces), collector.backend.count(traces)
verdict(ours != theirs, f"of {len(traces)} {'error ' * IS_PREFIX}traces, the Collector exports {theirs} and etg {ours}")
