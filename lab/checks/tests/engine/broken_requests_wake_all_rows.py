"""D6 (bug 1200). While many traces are held, one client that breaks its own requests delays unrelated traces.

`control=1` has no such client.
"""

import time

from harness import Canary, Sender, Up, background, give_up, new_trace, now, option, request, span, verdict

TRACES, SPANS = option("traces", 30_000), 20
up = Up(4740, "--hold", "4m")
sender, text = Sender(up.port), {"text": "x" * 200}
for first in range(0, TRACES, 200):
    spans = [
        span(trace, 2 + it, 1 + it, f"job {first + nth}", error=it == 0, tags=text)
        for nth in range(200)
        for trace in [new_trace()]
        for it in range(SPANS)
    ]
    if not sender.deliver(request(spans, "held")):
        give_up("a request was refused")
canary = Canary(up)
time.sleep(25)


def break_requests():
    while True:
        it, body = Sender(up.port), request([span(new_trace())], "flaky")
        it.post(body)
        it.connection.putrequest("POST", "/v1/traces")
        it.connection.putheader("Content-Type", "application/x-protobuf")
        it.connection.putheader("Content-Length", len(body))
        it.connection.endheaders(body[:10])
        time.sleep(0.4)
        it.connection.close()


began, cpu = now(), up.usage()["assembler"][0]
option("control", 0) or background(break_requests)
time.sleep(80)
cpu = up.usage()["assembler"][0] - cpu
canary.drain(20)
verdict(canary.waits(began)[-1] > 10, f"{canary.summary(began)}; the assembler worked for {cpu:.0f} of 80 s")
