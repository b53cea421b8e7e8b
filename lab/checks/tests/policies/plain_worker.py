"""A queue whose worker has a plain server span, beneath the producer's call to the broker, never counts as consumed.

Three rounds of 20 failing traces each get their worker's span after 12 s. case=redis or case=http is the kind of call.
In the control, the worker's span is a consumer span.
case=upgrade: release 57fcce70 first sees a broker's own server span beside a real consumer. Then comes the upgrade.
In that control, the broker sends no span.
"""

import time

import harness
from harness import CACHE, CLIENT, CONSUMER, PRODUCER, SERVER, Up, give_up, new_trace, option, request, span, until, verdict
from sampling import CONTROL, send

CASE = option("case", "redis")
QUEUE = {"messaging.system": "tasks", "messaging.destination.name": "jobs"}
CALL = {"db.system": "redis"} if CASE == "redis" else {"http.request.method": "POST", "http.response.status_code": 200}


def round_of(kinds, delay):
    """Returns how many traces are marked, and how many lack a span without a mark."""
    traces = [new_trace() for _ in range(20)]
    for it in traces:
        root, message = span(it, 1, kind=SERVER, error=True), span(it, 2, 1, kind=PRODUCER, tags=QUEUE)
        send(up.port, request([root, message, span(it, 3, 2, kind=CLIENT, tags={**CALL, "server.address": "broker"})]))
    time.sleep(delay)
    for kind in kinds:
        send(up.port, request([span(it, 10 + kind, 3, kind=kind) for it in traces], f"service-{kind}"))
    ids = {it.hex() for it in traces}
    until(lambda: ids <= up.output()[0].keys() or time.sleep(1), 120) or give_up("the traces did not come out")
    time.sleep(10)
    output, marked = up.output()
    return len(ids & marked), sum(len(output[it][0]) < 3 + len(kinds) for it in ids - marked)


if CASE == "upgrade":
    kinds = [CONSUMER] if CONTROL else [SERVER, CONSUMER]
    newer, harness.ETG = harness.ETG, str(CACHE / "etg-57fcce70")
    up = Up(4317)
    rounds = [round_of(kinds, 0)]
    up.stop()
    harness.ETG = newer
    up.start()
    until(lambda: up.etg("upgrade")[0] == 0 or time.sleep(2), 90) or give_up("the upgrade was refused")
    time.sleep(5)
    rounds.append(round_of(kinds, 0))
else:
    up = Up(4317)
    rounds = [round_of([CONSUMER if CONTROL else SERVER], 12) for _ in range(3)]
text = "; then ".join(f"{marked} marked, {partial} partial and unmarked" for marked, partial in rounds)
verdict(any(map(any, rounds)), "of 20 traces, " + text)
