"""`--export-limit 200`, under a storm of 2,000 spans a second of one kind of failure.

case=kinds: the storm is `POST /api/v1/checkout`. `POST /api/v2/checkout` fails once in 2 s, and must pass. The control calls it
`/api/beta/checkout`.
case=leak: no storm, but one failed trace keeps growing by 2,000 spans a second. The limit must hold. The control gives each batch a new
ID.
"""

import time

from harness import SERVER, new_trace, now, option, request, sleep_until, span, until, verdict
from sampling import CONTROL, send, settle, start

CASE, SECONDS = option("case", "kinds"), 40
up, backend = start("--export-limit", "200")
rare, leaked, began = [], new_trace(), now()
send(up.port, request([span(leaked, 1, kind=SERVER, error=True)]))
CASE == "leak" and until(lambda: leaked in backend.spans, 60)
began = now()
for tick in range(10 * SECONDS):
    sleep_until(began + tick / 10)
    if CASE == "kinds":
        send(up.port, request([span(new_trace(), kind=SERVER, error=True, name="POST /api/v1/checkout") for _ in range(200)]))
    elif CONTROL:
        send(
            up.port,
            request(
                [
                    span(it, number, None if number == 1 else 1, error=number == 1)
                    for it in [new_trace() for _ in range(10)]
                    for number in range(1, 21)
                ]
            ),
        )
    else:
        send(up.port, request([span(leaked, parent=1) for _ in range(200)]))
    if tick % 20 == 10:
        rare.append(new_trace())
        send(up.port, request([span(rare[-1], kind=SERVER, error=True, name=f"POST /api/{'beta' if CONTROL else 'v2'}/checkout")]))
time.sleep(10)
settle(up)
time.sleep(3)
exported = sum(it[1] for it in backend.times)
text = f"{backend.count(rare)} of {len(rare)} rare failures were exported, and {exported} spans in all for {SECONDS} s at a limit of 200"
verdict(backend.count(rare) < len(rare) if CASE == "kinds" else exported > 2 * 200 * SECONDS, text)
