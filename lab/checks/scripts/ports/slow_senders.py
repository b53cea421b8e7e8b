#!/usr/bin/env python3
"""120 honest senders on slow links crowd a receiver of 64MiB, and retry as a Collector does. Each trace's error goes over a fast link, and its other span in a slow upload. All must be whole."""
from common import *

up, traces, errors, end = Up(free_ports(), "--memory", "64MiB"), [], [], now() + 12
padding = request([span(new_trace(), tags={"text": "x" * 100_000})])


def slow_sender():
    sender = Sender(up.port)
    time.sleep(random.uniform(0, 2))
    while now() < end:
        traces.append(trace := new_trace())
        errors.append(span(trace, 1, None, "root", SERVER, True))
        body = request([span(trace, 2, 1, "slow")]) + padding
        while sender.post((time.sleep(0.1) or body[at:at + 10_000] for at in range(0, len(body), 10_000)), {"Content-Length": len(body)}) != 200:
            now() < end + 100 or give_up("a request was never taken")
            time.sleep(random.uniform(2.5, 7.5))
        time.sleep(random.uniform(1, 5))


def fast_sender():
    sender = Sender(up.port)
    while True:
        batch = [errors.pop() for _ in range(len(errors))]
        batch and sender.deliver(request(batch))
        time.sleep(0.2)


background(fast_sender)
[it.join() for it in [background(slow_sender) for _ in range(option("senders", 120))]]
until(lambda: time.sleep(2) or len(up.output()[0]) >= len(traces), 200)
found, marked = up.output()
wrong = [it.hex() for it in traces if list(map(sorted, found.get(it.hex(), []))) != [["root", "slow"]]]
verdict(bool(wrong), f"{len(wrong)} of {len(traces)} traces are partial or missing, and {len(set(wrong) - marked)} of those have no mark")
