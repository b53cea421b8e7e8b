"""A backend has 8 workers. Some traces keep one busy for 6 s, and then get a 500. All others are accepted at once.

Such traces come for a while, and are set aside. Their retries must not keep later traces from the backend.
The control has no such traces.
"""

import threading
import time

from common import CONTROL, Backend, export_otlp, up
from harness import Sender, new_trace, now, option, request, span, until, verdict

workers, sent, bad = threading.Semaphore(option("workers", 8)), {}, set()
load = {"now": 0, "most": 0, "requests": 0}


def judge(_, spans):
    is_bad = any(it.trace_id in bad for it in spans)
    load["now"] += is_bad
    load["most"], load["requests"] = max(load["most"], load["now"]), load["requests"] + is_bad
    with workers:
        time.sleep(6 * is_bad)
    load["now"] -= is_bad
    return (500, b"", {}) if is_bad else None


def send(seconds, bad_every=0):
    for tick in range(1, 5 * seconds + 1):
        trace, is_bad = new_trace(), bad_every and tick % bad_every == 0
        bad.add(trace) if is_bad else sent.setdefault(trace.hex(), now())
        sender.deliver(request([span(trace, 1, error=True)] + [span(trace, it, 1) for it in range(2, 9)]))
        time.sleep(0.2)


backend, sender = Backend(judge), Sender(4317)
up("--reach-time", "1s", "--listen-otlp", "127.0.0.1:4317")
export_otlp(backend.url)
send(15)
send(40, 0 if CONTROL else 10)
send(25)
sent.clear()
load.update(most=0, requests=0)
send(90)
until(lambda: backend.ids() >= set(sent), 20)
arrived = {it.trace_id.hex(): at for at, it in reversed(backend.spans[""])}
waits = sorted(arrived.get(id, now()) - at for id, at in sent.items())
late = sum(it > 5 for it in waits)
verdict(
    late > len(waits) / 10,
    f"{late} of {len(waits)} later traces took over 5 s (median {waits[len(waits) // 2]:.1f}, "
    f"longest {waits[-1]:.1f}); {len(bad)} bad traces made {load['requests']} requests, {load['most']} at once",
)
