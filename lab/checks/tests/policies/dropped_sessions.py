"""Long sessions that an `and` policy does not keep are assembled anew at each heartbeat, while error traces wait.

600 traces of 8,000 spans meet one half of the `and`. Then each gets one span every 10 s, which is 60 spans a second.
In the control, those spans belong to other traces.
"""

import time

from harness import Canary, new_trace, option, request, span, verdict
from sampling import CONTROL, both, has, send, settle, start, write_policies

up, backend = start("--policies", write_policies(both(has("tenant", "a"), has("outcome", "declined"))))
sessions = [new_trace() for _ in range(option("sessions", 600))]
first = sessions[0]
body = request([span(first, 1, tags={"tenant": "a"}), *(span(first, 2 + it, 1) for it in range(8_000))])
for session in sessions:
    send(up.port, body.replace(first, session))
    time.sleep(0.03)
settle(up, backend)
time.sleep(10)
canary, before = Canary(up), up.usage()["assembler"][0]
for _ in range(6):
    send(up.port, request([span(new_trace()) if CONTROL else span(it, None, 1) for it in sessions]))
    time.sleep(10)
canary.drain(90)
used = up.usage()["assembler"][0] - before
verdict(canary.waits()[-1] > 10, f"{canary.summary()}; the assembler took {used:.0f} s of CPU")
