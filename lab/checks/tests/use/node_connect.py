"""The spans that Node's instrumentations (net 0.67, undici 0.33) make of a `fetch` whose connection is refused. The control lacks
`tcp.connect`."""

import time

from harness import CLIENT, INTERNAL, SERVER, Sender, Up, give_up, new_trace, option, request, span, until, verdict

up = Up(4317)
sender, peers = Sender(up.port), ["fraud", "bank"] * 10
for peer in peers:
    trace, start, error = new_trace(), time.time(), f"connect ECONNREFUSED {peer}:443"
    address = {"server.address": peer, "server.port": 443}
    spans = [
        span(
            trace,
            1,
            None,
            "GET /checkout/:n",
            SERVER,
            b"",
            start=start,
            seconds=0.0042,
            tags={"http.response.status_code": 502, "error": "true"},
        ),
        span(
            trace,
            2,
            1,
            "GET",
            CLIENT,
            error,
            {"http.request.method": "GET", "error.type": "ECONNREFUSED", **address},
            start + 0.001,
            0.0017,
        ),
        span(trace, 3, 1, "tcp.connect", INTERNAL, error, {"network.transport": "tcp", **address}, start + 0.001, 0.0013),
    ]
    sender.deliver(request(spans[: 2 if option("control", 0) else 3], "web")) or give_up("a request was refused")
until(lambda: len(up.output()[0]) == len(peers), 90) or give_up("not all traces are output")
time.sleep(2)
groups = up.get("/api/etg/groups")[1]["groups"]
verdict(
    len(groups) != 2 or not all(it["peer"] and it["cause"] for it in groups),
    f"two peers refuse connections, and the groups are {[(it['title'], it['traces']) for it in groups]}",
)
