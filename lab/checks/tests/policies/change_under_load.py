"""The policies change after 40 s of load, which takes many windows to search again.

One trace for each of those seconds has a span that the new policy asks for, and gets its root after the change.
All must be kept, and error traces must stay prompt. The control has the new policy from the start.
"""

import random
import threading

from harness import SERVER, Canary, Sender, attributes, field, new_trace, now, option, request, sleep_until, span, until, verdict
from sampling import CONTROL, has, reconfigure, send, start, write_policies

RATE, new = option("rate", 100_000), write_policies(has("tenant", "b"))
up, backend = start("--policies", new if CONTROL else write_policies(has("tenant", "a")))
canary, sender, began, traces = Canary(up), Sender(up.port, 60), now(), [new_trace() for _ in range(40)]


def change():
    reconfigure(up, "--policies", new)
    send(up.port, request([span(it, 1) for it in traces]))


for tick in range(700):
    sleep_until(began + tick / 10)
    if tick < 400 and tick % 10 == 0:
        sender.deliver(request([span(traces[tick // 10], 2, 1, tags={"tenant": "b"})]))
    if tick == 400:
        threading.Thread(target=change).start()
    head, tail = field(2, span(b"T" * 16, 1, kind=SERVER)).split(b"T" * 16)
    spans = b"".join([head + random.randbytes(16) + tail for _ in range(RATE // 10)])
    sender.deliver(field(1, field(1, attributes(1, {"service.name": "shop"})) + field(2, spans)))
until(lambda: backend.count(traces) == 40, 60)
canary.drain(60)
verdict(backend.count(traces) < 40 or canary.waits()[-1] > 15, f"{backend.count(traces)} of 40 are kept; {canary.summary()}")
