"""One place in the code calls pods by their addresses, and they send their spans. It also calls one more address in their network.

That address has never sent a span, and the last failing traces that called it must be unmarked.
With `demand=mark`, the input is the same until those traces are out. Then the spans of that address come after all, as from a pod
whose Collector has been stuck since its start. So those traces are partial, and must be marked. The control calls another network."""

import time

from harness import CLIENT, SERVER, Sender, Up, give_up, new_trace, option, request, span, until, verdict

LESSONS, JUDGED = 60, 10
STRANGER = "10.9.9.9" if option("control", 0) else "10.1.9.9"


def call(trace: bytes, address: str, fails: bool) -> bytes:
    tags = {"network.peer.address": address, "http.response.status_code": 200}
    return request([span(trace, 1, kind=SERVER, error=fails), span(trace, 2, 1, "GET", CLIENT, tags=tags)])


def served(trace: bytes) -> bytes:
    return request([span(trace, 3, 2, "GET /seats", SERVER)], "stock")


up = Up(4317, "--hold", "10s")
sender = Sender(up.port)
failing: list[bytes] = []
for _ in range(LESSONS + JUDGED):
    to_pods = [(new_trace(), f"10.1.0.{pod}") for pod in range(9)]
    body = b"".join(call(trace, address, False) + served(trace) for trace, address in to_pods)
    failing.append(new_trace())
    if not sender.deliver(body + call(failing[-1], STRANGER, True)):
        give_up("a request was refused")
    time.sleep(0.5)
judged = {it.hex() for it in failing[LESSONS:]}
if not until(lambda: time.sleep(1) or judged <= up.output()[0].keys(), 60):
    give_up("the traces did not come out")
marked = len(judged & up.output()[1])
if option("demand", "") == "mark" and not option("control", 0):
    if not sender.deliver(b"".join(map(served, failing))):
        give_up("a request was refused")
    verdict(marked < JUDGED, f"{JUDGED - marked} of {JUDGED} partial traces have no mark")
verdict(marked > 0, f"{marked} of {JUDGED} whole traces are marked")
