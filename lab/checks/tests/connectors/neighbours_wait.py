"""The backend hangs on one trace, and accepts all others. Ten good traces share its first request.

They should arrive after one timeout of 10 s. The control has no such trace.
"""

import time

from common import CONTROL, Backend, export_otlp, up
from harness import Sender, background, new_trace, now, request, span, until, verdict

bad, good = new_trace(), [new_trace() for _ in range(10)]
backend = Backend(lambda _, spans: (time.sleep(11) or (504, b"", {})) if any(it.trace_id == bad for it in spans) else None)


def send_others():
    sender = Sender(4317)
    while sender.deliver(request([span(new_trace(), 1, error=True)])):
        time.sleep(0.2)


up("--reach-time", "1s", "--listen-otlp", "127.0.0.1:4317")
export_otlp(backend.url, "--timeout", "10s")
background(send_others)
time.sleep(15)
Sender(4317).deliver(request([span(it, 1, error=True) for it in good + [bad] * (not CONTROL)]))
began = now()
until(lambda: backend.ids() >= {it.hex() for it in good}, 90)
verdict(now() - began > 19, f"the good traces arrived after {now() - began:.0f} s")
