#!/usr/bin/env python3
"""A consumer has sent spans today, so it must be awaited, although those came only as late records. Light traffic, a reach of 2 s and a hold of 8 s.

First come three failing traces whose consumer is later than the hold. Once those are late records, it is down for 15 failing traces.
Then it is back, and 5 s late in ten. They must be whole. With span=callee it is a peer that replies. With span=parent it is a caller, and a mark will do.
With span=group it is a second consumer group, and the first is always prompt. With before=15 it is down at the start too. With restart=1 all nodes are killed 65 s after the late records.
With span=replied slow=15 down=0 it is the server span of a call that got its reply, which 15 traces have shown.
The controls are first=prompt, in which the first three come within the hold, and down=0.
"""
from common import *
from harness import CONSUMER, PRODUCER

file, SPAN = files(1)[0], option("span", "consumer")
cluster = up(*(FLAGS := ("--follow", "--input", "otlp-proto", "--reach-time", "2s", "--hold", "8s")))
MESSAGE, CALL = {"messaging.system": "kafka", "messaging.destination.name": "orders"}, {"rpc.system": "grpc", "server.address": "stock"}
of_group = lambda name: {**MESSAGE, "messaging.consumer.group.name": name}


def begin(is_prompt=False):
    """Writes a failing trace, and gives its ID and the span that it awaits."""
    trace = new_trace()
    spans, awaited = {
        "consumer": ([span(trace, 2, 1, "send", PRODUCER, tags=MESSAGE)], span(trace, 3, 2, "awaited", CONSUMER, tags=MESSAGE)),
        "group": ([span(trace, 2, 1, "send", PRODUCER, tags=MESSAGE), span(trace, 4, 2, "mail", CONSUMER, tags=of_group("mail"))], span(trace, 3, 2, "awaited", CONSUMER, tags=of_group("billing"))),
        "callee": ([span(trace, 2, 1, "call", CLIENT, True, {**CALL, "rpc.grpc.status_code": 4}), span(trace, 4, 1, "call", CLIENT, tags={**CALL, "rpc.grpc.status_code": 0})], span(trace, 3, 2, "awaited", SERVER)),
        "replied": ([span(trace, 2, 1, "call", CLIENT, tags={**CALL, "rpc.grpc.status_code": 0})], span(trace, 3, 2, "awaited", SERVER)),
        "parent": ([], span(trace, 3, None, "awaited", CLIENT))}[SPAN]
    file.write(record([span(trace, 1, 3 if SPAN == "parent" else None, "top", SERVER, True), *spans] + [awaited] * is_prompt))
    time.sleep(0.3)
    return trace.hex(), awaited


def await_output(some, *flags):
    until(lambda: time.sleep(0.5) or some.keys() <= output(*flags)[0].keys(), 60) or finish(1, f"some traces or late records were never output: {flags}")


time.sleep(3)
await_output(dict(begin() for _ in range(option("before", 0))))
is_prompt = option("first", "late") == "prompt"
await_output(slow := dict(begin(is_prompt) for _ in range(option("slow", 3))))
if not is_prompt:
    file.write(record(slow.values()))
    await_output(slow, "--late")
if option("restart", 0):
    time.sleep(65), stop(cluster), time.sleep(1), up(*FLAGS), time.sleep(55)
await_output(dict(begin() for _ in range(option("down", 15))))
time.sleep(3)
back = dict(begin() for _ in range(10))
time.sleep(2)
for it in back.values():
    file.write(record([it])), time.sleep(0.3)
await_output(back)
traces, warnings = output()
partial = [id for id in back if "awaited" not in traces[id][0]]
finish(any(SPAN != "parent" or id not in warnings for id in partial), f"{len(partial)} of {len(back)} traces are partial, and {sum(id in warnings for id in partial)} of those are marked")
