"""`/api/etg/recent/ID` calls a trace complete that lacks spans, where a failing twin of it is marked or waits.

case=lookback: the input is Kafka. A job's first five spans enter at once, and its root after the lookback.
case=paused: of two receivers one is paused, while a sender retries there with five of the trace's spans.
The control has a short job, or no pause.
"""

import os
import signal
import time

from common import CONTROL, Kafka, get, nodes, output, up
from harness import Sender, background, new_trace, option, request, span, until, verdict

case, healthy, failing = option("case", "lookback"), new_trace(), new_trace()
steps = request([span(it, id, 1) for it in (healthy, failing) for id in range(2, 7)])
began = time.time() - 1


def roots():
    seconds = time.time() - began
    return request([span(it, 1, start=began, seconds=seconds, error=it == failing) for it in (healthy, failing)])


def other_traffic():
    while not time.sleep(0.2):
        send(request([span(new_trace()) for _ in range(50)]))


if case == "lookback":
    kafka = Kafka()
    topic, producer = kafka.topic("spans", 2), kafka.producer()

    def send(body):
        return (producer.produce("spans", body), producer.flush())

    up("--streams", topic, "--reach-time", "1s", "--hold", "3s", "--lookback", "10s", "--page", "127.0.0.1:16686")
    background(other_traffic)
    send(steps)
    time.sleep(0 if CONTROL else option("seconds", 120))
    send(roots())
    until(lambda: failing.hex() in output(), 60)
else:

    def send(body):
        return Sender(4317).deliver(body)

    up("--listen-otlp", "127.0.0.1:4318", "--page", "127.0.0.1:16686")
    background(other_traffic)
    second = Sender(4318)
    for _ in range(8):
        second.deliver(request([span(new_trace())]))
        time.sleep(1)
    if not CONTROL:
        os.kill(next(it["pid"] for it in nodes() if it["addr"].endswith(":4318")), signal.SIGSTOP)
    background(second.deliver, steps)
    send(roots())
    time.sleep(20)
time.sleep(5)
seen = {}
for name, path in [
    ("healthy", f"recent/{healthy.hex()}"),
    ("failing", f"traces/{failing.hex()}"),
    ("failing, from the streams", f"recent/{failing.hex()}"),
]:
    status, trace, _ = get(f"/api/etg/{path}")
    seen[name] = (len(trace["spans"]), trace["completeness"]["state"]) if status == 200 else (0, status)
count, state = seen["healthy"]
verdict(count < 6 and state == "complete", f"spans of 6, and state: {seen}")
