"""Several shapes of trace are sent side by side for a minute, and every other trace fails. The last failing ones are judged.

LATE has the shapes in which a span hands work over, and the span of that work comes 12 s later. They must be whole and unmarked.
NEVER has those that point to a span which never comes. They must be output within 10 s, and unmarked.
In `bad pod`, the server span of each failing call is lost. Those must be marked, and `etg show` must say what they lack.
The control leaves out every span that is late, lost or pointed to in vain, together with the span that announces it."""

import time

from harness import CLIENT, CONSUMER, INTERNAL, PRODUCER, SERVER, Sender, Up, give_up, new_trace, now, option, request, span, until, verdict

LATE = {
    "client without a peer": (CLIENT, {}, SERVER, "worker"),
    "client that sends a message": (CLIENT, {"messaging.system": "aws.sqs", "messaging.destination": "receipts"}, CONSUMER, "worker"),
    "internal span": (INTERNAL, {}, INTERNAL, "worker"),
    "background thread": (INTERNAL, {}, INTERNAL, "shop"),
    "outbox": (CLIENT, {"db.system.name": "postgresql"}, CONSUMER, "worker"),
}
NEVER = ["filtered parent", "failing client", "topic of a device"]
LESSONS, JUDGED, IS_CONTROL = 100, 20, option("control", 0)


def spans_of(shape: str, trace: bytes, number: int, fails: bool) -> tuple[bytes, bytes]:
    """The requests that are sent at once, and 12 s later."""
    root = request([span(trace, 1, name="checkout", kind=SERVER, error=fails)])
    if IS_CONTROL:
        return root, b""
    if shape in LATE:
        kind, tags, child_kind, service = LATE[shape]
        child = span(trace, 3, 2, f"run {shape}", child_kind, start=time.time(), seconds=12)
        return root + request([span(trace, 2, 1, shape, kind, tags=tags)]), request([child], service)
    if shape == "bad pod":
        tags = {"network.peer.address": f"10.1.{number}.7", "peer.service": "stock", "http.response.status_code": 500 if fails else 200}
        served = b"" if fails else request([span(trace, 3, 2, "GET /seats", SERVER)], "stock")
        return root + request([span(trace, 2, 1, "GET", CLIENT, fails, tags)]) + served, b""
    more = {
        "filtered parent": span(trace, 3, 2, shape),
        "failing client": span(trace, 2, 1, shape, CLIENT, fails and "the mailbox is full", seconds=0.2),
        "topic of a device": span(trace, 2, 1, "send", PRODUCER, tags={"messaging.destination.name": f"gates/{number}/tickets"}),
    }
    return root + request([more[shape]]), b""


up = Up(4317, "--hold", "20s")
sender, began = Sender(up.port), now()
due: dict[int, bytes] = {}
judged: dict[str, str] = {}
for tick in range(LESSONS + JUDGED + 25):
    time.sleep(max(0, began + tick / 2 - now()))
    body = due.pop(tick, b"")
    for shape in [*LATE, *NEVER, "bad pod"] * (tick < LESSONS + JUDGED):
        for fails in (False, True):
            prompt, late = spans_of(shape, trace := new_trace(), tick, fails)
            body, due[tick + 24] = body + prompt, due.get(tick + 24, b"") + late
            if fails and tick >= LESSONS:
                judged[trace.hex()] = shape
    if body and not sender.deliver(body):
        give_up("a request was refused")
# The last traces of the other shapes were sent 12 s ago, and the hold is 20 s.
prompt_ids = set(up.output()[0])
if not until(lambda: time.sleep(1) or judged.keys() <= up.output()[0].keys(), 60):
    give_up("the traces did not come out")
(output, marked), wrong = up.output(), set()
for id, shape in judged.items():
    if IS_CONTROL:
        is_right = id not in marked
    elif shape in LATE:
        is_right = len(output[id][0]) == 3 and id not in marked
    elif shape in NEVER:
        is_right = id in prompt_ids and id not in marked
    else:
        is_right = id in marked and "It lacks the server span of a call to stock" in up.etg("show", id)[1]
    wrong |= set() if is_right else {shape}
verdict(bool(wrong), f"wrong shapes: {sorted(wrong) or 'none'}")
