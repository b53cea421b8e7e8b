"""Traffic at a fifth of a limit, which the receiver acknowledges steadily, while a node is away for 60 s. The control has no fault.

case=export: `--export-limit 2500`, and one kind of failure at 500 spans a second. case=policy: `rate_limiting` of 2,500, and healthy
traces.
node=collector or assembler is the one that is paused. node=receiver is killed instead, and `etg up` starts it again at once.
"""

import os
import signal
import time

from harness import give_up, new_trace, now, option, request, say, sleep_until, span, until, verdict
from sampling import CONTROL, policy, send, settle, start, write_policies

IS_EXPORT, NODE, AWAY, LIMIT = option("case", "export") == "export", option("node", "collector"), option("away", 60), option("limit", 2500)
up, backend = start(
    *(["--export-limit", str(LIMIT)] if IS_EXPORT else ["--policies", write_policies(policy("rate_limiting", spans_per_second=LIMIT))])
)
traces, began, pid = [], now(), up.nodes()[NODE]["pid"]
for tick in range(10 * (AWAY + 30)):
    sleep_until(began + tick / 10)
    if not CONTROL and NODE == "receiver":
        tick == 100 and os.kill(pid, signal.SIGKILL)
    elif not CONTROL and tick in (100, 100 + 10 * AWAY):
        os.kill(pid, signal.SIGSTOP if tick == 100 else signal.SIGCONT)
    traces += (new := [new_trace() for _ in range(5)])
    send(
        up.port,
        request([span(it, number + 1, 1 if number else None, error=IS_EXPORT and not number) for it in new for number in range(10)]),
    )
IS_EXPORT and (until(lambda: len(up.output()[0]) == len(traces) or time.sleep(2), 150) or give_up("not all are in the store"))
time.sleep(5)
settle(up, backend)
say("of 250 in each 5 s:", [backend.count(traces[at : at + 250]) for at in range(0, len(traces), 250)], "by th:", backend.estimate(traces))
verdict(
    backend.count(traces) < len(traces),
    f"at 500 spans a second and a limit of {LIMIT}, {len(traces) - backend.count(traces)} of {len(traces)} "
    f"{'error' if IS_EXPORT else 'sampled'} traces were never exported",
)
