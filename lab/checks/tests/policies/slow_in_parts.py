"""`--keep-slower-than` misses a slow trace that consists of short spans, unless those within 30 s of each other show it.

shape=queue: a request queues a message, which is consumed 40 s later. The threshold is 2 s. The control consumes it after 20 s.
shape=job: a job makes a short call every 2 s for 70 s. The threshold is 1 min. The control ends with a span that covers it all.
"""

import time

from harness import CONSUMER, PRODUCER, SERVER, new_trace, option, request, span, verdict
from sampling import CONTROL, send, settle, start

IS_QUEUE = option("shape", "queue") == "queue"
up, backend = start("--keep-slower-than", "2s" if IS_QUEUE else "1m")
traces, began, queue = [new_trace() for _ in range(50)], time.time(), {"messaging.system": "kafka", "messaging.destination.name": "orders"}
send(up.port, request([span(it, 1, kind=SERVER) for it in traces]))
if IS_QUEUE:
    send(up.port, request([span(it, 2, 1, kind=PRODUCER, tags=queue) for it in traces]))
    time.sleep(20 if CONTROL else 40)
    send(up.port, request([span(it, 3, 2, kind=CONSUMER, tags=queue) for it in traces], "mailer"))
else:
    for number in range(2, 37):
        time.sleep(2)
        send(up.port, request([span(it, number, 1) for it in traces]))
    CONTROL and send(up.port, request([span(it, 99, 1, start=began, seconds=time.time() - began) for it in traces]))
lasted = time.time() - began
settle(up, backend)
stored = up.output("--class", "all")[0]
kept = sum(it.hex() in stored for it in traces)
verdict(
    kept < len(traces),
    f"of {len(traces)} traces that lasted {lasted:.0f} s, {kept} are in the store and {backend.count(traces)} at the backend",
)
