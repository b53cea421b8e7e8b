"""Under `--export-limit`, a storm of one failure with large traces keeps rare failures of that size from the backend.

Four traces of `spans` spans fail each second in one way. Four other failures occur once each.
With storm=0, there is only one job of 30,000 spans before them, and the traffic is then a third of the limit.
The control has neither.
"""

from harness import new_trace, now, option, request, sleep_until, span, verdict
from sampling import CONTROL, send, settle, start

SPANS, STORM = option("spans", 500), option("storm", 1)
up, backend = start("--export-limit", option("limit", "100"))


def fail(name, spans=SPANS):
    trace = new_trace()
    children = [span(trace, 2 + it, 1) for it in range(spans - 1)]
    send(up.port, request([span(trace, 1, error=True, name=name), *children]))
    return trace


rare, began = [], now()
if not STORM and not CONTROL:
    fail("job", 30_000)
for step in range(240):
    sleep_until(began + step / 4)
    if STORM and not CONTROL:
        fail("frequent")
    if step % 60 == 50:
        rare.append(fail("rare " + "abcd"[step // 60]))
settle(up, backend)
exported = backend.count(rare)
verdict(exported < len(rare), f"of {len(rare)} failures that occur once each, {exported} are exported")
