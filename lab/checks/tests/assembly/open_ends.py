"""A failing trace has an open end, whose span comes 12 s after the rest. It must be held for that.

shape=short    a call times out after 50 ms. Its span is that of OpenTelemetry's Python instrumentation of `requests`. In the control it
takes 150 ms
shape=body     a call times out after 1 s while it reads the body, and says so in its status. In the control the headers had not come
shape=beside   a server span lacks its parent, and another branch of the trace calls a `--silent-peer` meanwhile. In the control it calls
it earlier
shape=message  a producer's span has a call to a schema registry beneath it, and the consumer is slow. In the control that call is beside
it
shape=retried  a library's call times out while its second attempt runs. In the control the first attempt has no span"""

import time

from harness import CLIENT, CONSUMER, PRODUCER, SERVER, attributes, field, give_up, new_trace, option, request, say, span, until, verdict
from rig import Cluster

shape, control = option("shape", "short"), option("control", 0)
cluster = Cluster(*["--silent-peer", "bank"] * (shape == "beside"))
time.sleep(3)
trace, at = new_trace(), time.time() - 2
root = span(trace, 1, name="checkout", kind=SERVER, error=True, start=at, seconds=2)


def http(host, status=None):
    return {"http.request.method": "GET", "server.address": host, **({"http.response.status_code": status} if status else {})}


if shape == "short":
    seconds = 0.15 if control else 0.05
    message = f"ReadTimeout: HTTPConnectionPool(host='stock', port=80): Read timed out. (read timeout={seconds})"
    event = field(
        11, field(2, "exception") + attributes(3, {"exception.type": "requests.exceptions.ReadTimeout", "exception.message": message[13:]})
    )
    prompt = request(
        [
            root,
            span(
                trace,
                2,
                1,
                "GET",
                CLIENT,
                message,
                {"http.method": "GET", "http.url": "http://stock/seats"},
                at + 0.1,
                seconds + 0.003,
                event,
            ),
        ]
    )
    slow = request([span(trace, 3, 2, "GET /seats", SERVER, start=at + 0.101, seconds=13)], "stock")
elif shape == "body":
    prompt = request(
        [
            root,
            span(
                trace,
                2,
                1,
                "GET",
                CLIENT,
                "context deadline exceeded (Client.Timeout)",
                http("stock", None if control else 200),
                at + 0.1,
                1,
            ),
        ]
    )
    slow = request([span(trace, 3, 2, "GET /seats", SERVER, start=at + 0.101, seconds=13)], "stock")
elif shape == "message":
    queue = {"messaging.system": "kafka", "messaging.destination.name": "orders"}
    call = span(trace, 3, 1 if control else 2, "GET schema", CLIENT, tags=http("registry", 200), start=at + 0.11, seconds=0.02)
    prompt = request([root, span(trace, 2, 1, "send", PRODUCER, tags=queue, start=at + 0.1, seconds=0.1), call])
    prompt += request([span(trace, 4, 3, "GET /schemas", SERVER, start=at + 0.115)], "registry")
    slow = request([span(trace, 5, 2, "process", CONSUMER, tags=queue, start=at + 0.3, seconds=13)], "mail")
elif shape == "beside":
    bank = span(trace, 2, 1, "GET bank", CLIENT, tags=http("bank", 200), start=at + 0.1, seconds=0.2 if control else 1.5)
    prompt = request([root, bank, span(trace, 3, 1, "GET cart", CLIENT, tags=http("cart", 200), start=at + 0.5, seconds=1)])
    prompt += request([span(trace, 6, 5, "GET /seats", SERVER, start=at + 0.7, seconds=0.5)], "stock")
    slow = request(
        [
            span(trace, 4, 3, "GET /cart", SERVER, start=at + 0.55, seconds=0.9),
            span(trace, 5, 4, "GET stock", CLIENT, tags=http("stock", 200), start=at + 0.6, seconds=0.7),
        ],
        "cart",
    )
else:
    call = span(
        trace,
        2,
        1,
        "Seats.Get",
        CLIENT,
        "deadline exceeded",
        {"rpc.system": "grpc", "rpc.service": "Seats", "rpc.grpc.status_code": 4},
        at + 0.1,
        1.8,
    )
    first = [] if control else [span(trace, 3, 2, "attempt 1", CLIENT, "refused", http("stock"), at + 0.1, 0.002)]
    prompt = request([root, call, *first])
    slow = request([span(trace, 4, 2, "attempt 2", CLIENT, tags=http("stock", 200), start=at + 0.3, seconds=13)]) + request(
        [span(trace, 5, 4, "GET /seats", SERVER, start=at + 0.31, seconds=12.9)], "stock"
    )
cluster.send(prompt)
time.sleep(11)
say(cluster.etg("show", trace.hex())[1])
time.sleep(1)
cluster.send(slow)
cluster.send(request([span(last := new_trace(), error=True)]))
until(lambda: time.sleep(0.5) or cluster.names(last)[0] and cluster.names(trace)[0], 120) or give_up("the traces are not out")
(out, marks), (late, _) = cluster.names(trace), cluster.names(trace, "--late")
verdict(len(out) != 1 or bool(late), f"output {out}, late records {late}, marks: {marks or 'none'}")
