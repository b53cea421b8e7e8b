#!/usr/bin/env python3
"""Among 5,000 healthy traces a second, one calls a peer, which answers (bug 85). Its spans are then lost in 15 failing traces, and come 8 s late in 20 more. Those must be whole or marked."""
from common import *

stream, late = files(1)[0], [new_trace() for _ in range(20)]
CALL = {"rpc.system": "grpc", "server.address": "stock", "rpc.grpc.status_code": 0}
caller = lambda trace, fails: [span(trace, 1, None, "root", SERVER, fails), span(trace, 2, 1, "call", CLIENT, False, CALL)]
answer = lambda trace: record([span(trace, 3, 2, "callee", SERVER)])
timed_out = lambda trace: record([span(trace, 1, None, "root", SERVER, True), span(trace, 2, 1, "call", CLIENT, True, {**CALL, "rpc.grpc.status_code": 4})])
up("--follow", "--collectors", 1, "--input", "otlp-proto", "--reach-time", "2s", "--hold", "12s")
background(lambda: [(stream.write(record([span(new_trace(), 1, None, "other", SERVER) for _ in range(500)])), time.sleep(0.1)) for _ in range(900)])
for _ in range(10):
    stream.write(record(caller(trace := new_trace(), False)) + answer(trace)), time.sleep(1)
for _ in range(15):
    stream.write(record(caller(new_trace(), True))), stream.write(timed_out(new_trace())), time.sleep(0.2)
time.sleep(18)
for trace in late:
    stream.write(timed_out(trace))
    threading.Timer(8, lambda it=trace: stream.write(answer(it))).start()
    time.sleep(1)
until(lambda: time.sleep(1) or {it.hex() for it in late} <= output()[0].keys(), 90) or finish(1, "traces are missing")
traces, warnings = output()
wrong = sum("callee" not in traces[it.hex()][0] and it.hex() not in warnings for it in late)
finish(wrong > 0, f"{wrong} of 20 traces lack their callee and have no mark")
