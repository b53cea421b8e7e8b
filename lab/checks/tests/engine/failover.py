"""D2 and D3 (bug 1201). One of two receivers is lost under `--failover 10s`. Its sender is a Collector with default timeouts and rests.

case=queue: the receiver falls silent. The Collector has ten requests in flight, and its queue takes a while to drain at the other receiver.
case=rests: the receiver is killed, so that tries fail at once. One request fails three times within the failover.
`control=1` loses no receiver.
"""

import json
import os
import queue
import random
import signal
import time

from harness import CLIENT, SERVER, Sender, Up, background, give_up, new_trace, now, option, request, sleep_until, span, until, verdict

control, case, FAILOVER = option("control", 0), option("case", "queue"), 9.8
up = Up(4710, "--listen-otlp", "127.0.0.1:4712", "--failover", "10s", "--no-restart")
lost = next(it["pid"] for it in json.loads((up.data / "run/nodes.json").read_text()) if it["role"] == "receiver" and it["id"] == 1)
FAULT_AT, sent, delays = now() + 20, {}, []


def is_dropped():
    return not control and now() >= FAULT_AT + FAILOVER


def deliver(body, rests, link=0.0):
    """As a Collector behind a balancer. Each try takes `link` seconds more, as on a bucket."""
    due = now()
    while True:
        time.sleep(link)
        left = FAULT_AT + FAILOVER - now()
        timeout = 5 if control or is_dropped() else max(0.01, min(5, left))
        if Sender(4710 if is_dropped() else 4712, timeout).post(body) == 200:
            return now() - due
        time.sleep(next(rests))


def default_rests():
    for failures in range(99):
        yield min(30, 5 * 1.5**failures) * random.uniform(0.5, 1.5)


def failing_call(peer):
    """Sends a failing request with a call that got its reply. Returns the request with the callee's span."""
    trace = new_trace()
    sent[trace.hex()] = (now(), peer)
    tags = {"server.address": peer, "http.response.status_code": 200, "http.request.method": "GET"}
    front = [span(trace, 1, name="front", kind=SERVER, error=True), span(trace, 2, 1, "call", CLIENT, tags=tags)]
    if not Sender(4710).deliver(request(front, "front")):
        give_up("a request was refused")
    return request([span(trace, 3, 2, "callee", SERVER)], "callee")


if case == "rests":
    sleep_until(FAULT_AT - 4.8)
    body = failing_call("callee")
    sleep_until(FAULT_AT)
    control or os.kill(lost, signal.SIGKILL)
    time.sleep(0.1)
    # The default rests are 2.5 to 7.5 s, 3.75 to 11.25 s and 5.6 to 16.9 s.
    delays.append(deliver(body, iter([3.5, 5.9, 16.6])))
else:
    waiting = queue.Queue()

    def consume():
        while True:
            due, body = waiting.get()
            deliver(body, default_rests(), link=0.4)
            delays.append(now() - due)

    for _ in range(10):
        background(consume)
    control or background(lambda: (sleep_until(FAULT_AT), os.kill(lost, signal.SIGSTOP)))
    began = now()
    for number in range(18 * 70):  # the Collector can send 24 requests a second
        sleep_until(began + number / 18)
        waiting.put((now(), failing_call("common" if number % 20 else f"rare-{number}")))
    until(lambda: len(delays) == len(sent), 60)

until(lambda: len(up.output()[0]) == len(sent), 70)
time.sleep(8)
traces, marked = up.output()
if len(traces) != len(sent) or len(delays) != len(sent):
    give_up(f"{len(traces)} of {len(sent)} traces are out", up.problems())
partial = [id for id in sent if "callee" not in traces[id][0]]
rare = [id for id in partial if sent[id][1] != "common"]
began = sorted(round(sent[id][0] - FAULT_AT) for id in partial)
verdict(
    bool(partial),
    f"{len(partial)} of {len(sent)} traces are partial, {sum(id not in marked for id in partial)} of them unmarked; "
    f"{len(rare)} call a rare peer. "
    f"They began {began[:1] + began[-1:]} s after the fault. The slowest request took {max(delays):.1f} s",
)
