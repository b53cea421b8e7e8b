"""A topic with a reach in records brings a burst and goes quiet. The leader is killed twice just after it. The totals should be exact
within 30 s. The control kills nothing."""

import os
import signal
import time
from pathlib import Path

from common import CONTROL, STORE, Kafka, etg, nodes, up
from harness import new_trace, now, option, request, say, span, until, verdict

kafka, count = Kafka(), 0
cluster, producer = up("--streams", kafka.topic("spans"), "--reach", 20, "--span-metrics"), kafka.producer()


def counted():
    return sum(int(it.split()[-1]) for it in etg("metrics")[1].splitlines() if it.startswith("traces_span_metrics_calls_total"))


for _ in range(6):
    began = now()
    while now() < began + option("burst", 2.9):
        for _ in range(200):
            producer.produce("spans", request([span(new_trace(), 1)]))
        count += 200
        producer.flush(30), time.sleep(0.02)

    def leader():
        return next(it["pid"] for it in nodes() if it["role"] == "assembler")

    if not CONTROL:
        os.kill(first := leader(), signal.SIGKILL)
        until(lambda: leader() != first, 30), time.sleep(2.5)
        os.kill(leader(), signal.SIGKILL)
    say(counted(), count, len(list(Path(STORE).rglob("*plan*"))))
    if not until(lambda count=count: time.sleep(1) or counted() == count, 60):
        verdict(True, f"60 s after the last span, the totals are {counted()} of {count}; {etg('status')[1].splitlines()[0]}")
    time.sleep(4)
verdict(False, f"all {count} spans are counted")
