#!/usr/bin/env python3
"""A peer replies to 2,000 healthy calls a second, and sends its span for one in `one_in` of them (bug 85). 15 failing traces lack that span.

Once the sample has had time to confirm its silence, it comes 8 s late in 10 more. Those must be whole or marked.
"""
import random
from common import *

stream, late, one_in = files(1)[0], [new_trace() for _ in range(10)], option("one_in", 20_000)
CALL = {"rpc.system": "grpc", "server.address": "stock", "rpc.grpc.status_code": 0}
caller = lambda trace, fails: [span(trace, 1, None, "root", SERVER, fails), span(trace, 2, 1, "call", CLIENT, False, CALL)]
callee = lambda trace: [span(trace, 3, 2, "callee", SERVER)]
timed_out = lambda trace: record([span(trace, 1, None, "root", SERVER, True), span(trace, 2, 1, "call", CLIENT, True, {**CALL, "rpc.grpc.status_code": 4})])
healthy = lambda trace: caller(trace, False) + callee(trace) * (random.randrange(one_in) == 0)
up("--follow", "--collectors", 1, "--input", "otlp-proto", "--reach-time", "2s", "--hold", "12s")
background(lambda: [(stream.write(record([it for _ in range(100) for it in healthy(new_trace())])), time.sleep(0.045)) for _ in iter(int, 1)])
time.sleep(3)
for _ in range(15):
    stream.write(record(caller(new_trace(), True))), stream.write(timed_out(new_trace())), time.sleep(0.2)
time.sleep(option("seconds", 70))
for trace in late:
    stream.write(timed_out(trace))
    threading.Timer(8, lambda it=trace: stream.write(record(callee(it)))).start()
    time.sleep(0.5)
until(lambda: time.sleep(1) or {it.hex() for it in late} <= output()[0].keys(), 90) or finish(1, "traces are missing")
traces, warnings = output()
partial = [it.hex() for it in late if "callee" not in traces[it.hex()][0]]
wrong = sum(id not in warnings for id in partial)
finish(wrong > 0, f"{len(partial)} of 10 traces lack their callee, and {wrong} of those have no mark")
