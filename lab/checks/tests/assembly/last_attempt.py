"""A call times out, and its attempts have no client spans. The trace must be held for the last attempt's server span, and no longer.

shape=panic     the first attempt's handler panics, so its span has no status at all. In the control it has a 500
shape=ahead     the first attempt fails at once with a 500, on a host whose clock is 1 s ahead. In the control that clock is right
shape=shared    the first attempt gets a 503, and server spans have their call's ID, as in Zipkin. In the control they have their own
shape=download  a proxy's client hangs up after the only attempt has succeeded at once. In the control a client span says so
shape=behind    both attempts are there, behind a proxy that sends no span and gives both one parent. In the control each has its own"""

import time

from harness import CLIENT, SERVER, attributes, field, give_up, new_trace, now, option, request, say, span, until, verdict
from rig import Cluster

shape, control = option("shape", "panic"), option("control", 0)
cluster = Cluster(*["--hold", "30s"] * (shape == "behind"))
time.sleep(3)


def http(status=None, **more):
    return {"http.request.method": "GET", **({"http.response.status_code": status} if status else {}), **more}


def is_out(trace):
    return until(lambda: time.sleep(0.5) or cluster.names(trace)[0], 120) or give_up("a trace is not out")


peer = {"server.address": "stock"}
if shape == "behind":
    for _ in range(20):
        trace, at = new_trace(), time.time() - 1
        call = span(trace, 2, 1, "GET", CLIENT, True, http(500, **peer), at + 0.1, 0.2)
        served = span(trace, 3, 9, "GET /seats", SERVER, True, http(500), at + 0.11, 0.18)
        cluster.send(request([span(trace, 1, None, "checkout", SERVER, True, start=at, seconds=0.5), call]) + request([served], "stock"))
        time.sleep(0.3)
    is_out(trace)
    time.sleep(10)

trace, at, slow = new_trace(), time.time() - 1.3, None
root = span(trace, 1, name="checkout", kind=SERVER, error=True, start=at, seconds=1.2)
own = [root, span(trace, 2, 1, "GET", CLIENT, "context deadline exceeded", http(**peer), at + 0.1, 1)]
ids = [(2, 1), (2, 1)] if shape == "shared" and not control else [(3, 2), (4, 2)]
if shape == "download":
    if not control:
        own = [root, span(trace, 2, 1, "ingress", SERVER, True, http(200, response_flags="DC"), at + 0.1, 1)]
    attempts = [span(trace, 3, 2, "only", SERVER, False, http(200), at + 0.101, 0.005)]
elif shape == "behind":
    attempts = [
        span(trace, 3, 9, "GET /seats", SERVER, True, http(503), at + 0.101, 0.005),
        span(trace, 4, 10 if control else 9, "GET /seats", SERVER, False, http(200), at + 0.12, 1.1),
    ]
else:
    if shape == "panic" and not control:
        event = field(11, field(2, "exception") + attributes(3, {"exception.type": "runtime.boundsError", "exception.message": "index"}))
        attempts = [span(trace, *ids[0], "first", SERVER, False, http(), at + 0.101, 0.005, event)]
    else:
        ahead = shape == "ahead" and not control
        attempts = [span(trace, *ids[0], "first", SERVER, True, http(503 if shape == "shared" else 500), at + 0.101 + ahead, 0.005)]
    slow = request([span(trace, *ids[1], "second", SERVER, False, http(200), at + 0.12, 13)], "stock")
cluster.send(request(own) + request(attempts, "stock"))
sent = now()
if slow:
    time.sleep(11)
    say(cluster.etg("show", trace.hex())[1])
    time.sleep(1)
    cluster.send(slow)
    sent = now()
cluster.send(request([span(last := new_trace(), error=True)]))
is_out(last)
is_out(trace)
(out, marks), (late, _) = cluster.names(trace), cluster.names(trace, "--late")
verdict(len(out) != 1 or bool(late or marks), f"after {now() - sent:.0f} s, output {out}, late records {late}, marks: {marks or 'none'}")
