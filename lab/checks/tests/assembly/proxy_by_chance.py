"""`bank` never sends a span, and that is learned. Then one unrelated server span without its parent begins during a call to it.
A later timeout of that call must not wait for the hold. The control lacks that span.
With `demand=whole`, `bank` is a proxy after all, and the span behind that timeout comes 15 s later. The trace must have it."""

import time

from harness import CLIENT, SERVER, Sender, Up, give_up, new_trace, now, option, request, span, until, verdict

up = Up(4317)
sender = Sender(up.port)


def payment(trace, tags):
    call = span(trace, 2, 1, "POST", CLIENT, True, {"server.address": "bank", **tags}, seconds=2)
    return request([span(trace, 1, kind=SERVER, error=True, seconds=2.1), call])


def seconds_until_output(trace):
    began = now()
    until(lambda: time.sleep(1) or trace.hex() in up.output()[0], 120) or give_up("a trace did not come out")
    return now() - began


for _ in range(30):
    sender.deliver(payment(trace := new_trace(), {"http.response.status_code": 500}))
    time.sleep(0.3)
seconds_until_output(trace)
orphan = request([span(trace := new_trace(), 4, 3, kind=SERVER, start=time.time() - 1)], "stock")
sender.deliver(payment(trace, {"http.response.status_code": 500}) + (b"" if option("control", 0) else orphan))
seconds_until_output(trace)
sender.deliver(payment(trace := new_trace(), {"error.type": "timeout"}))
if option("demand", "") == "whole" and not option("control", 0):
    began = time.time() - 1
    time.sleep(15)
    sender.deliver(request([span(trace, 4, 3, kind=SERVER, start=began, seconds=16)], "stock"))
    seconds_until_output(trace)
    spans = len(up.output()[0][trace.hex()][0])
    verdict(spans < 3, f"the timeout came out with {spans} of 3 spans")
seconds = seconds_until_output(trace)
verdict(seconds > 40, f"the timeout came out after {seconds:.0f} s")
