"""One service with many span names takes the operation, peer and cause from every later group of all services."""

import random
import string
import time

from common import CONTROL, failure
from harness import CLIENT, Sender, Up, give_up, new_trace, request, span, until, verdict

start = time.time() - 300


def user():
    return "".join(random.choices(string.ascii_lowercase[6:], k=10))


noise = [b"".join(failure("profiles", f"GET /user/{user()}", start=start) for _ in range(100)) for _ in range(90 if CONTROL else 101)]


def call(peer, message):
    return request([span(new_trace(), name="POST", kind=CLIENT, error=message, tags={"server.address": peer}, start=start + 200)], "pay")


up = Up(4317)
sender = Sender(up.port)
for bodies, total in [(noise, 100 * len(noise)), ([call("bank", "connection refused"), call("fraud", "timed out")], 100 * len(noise) + 2)]:
    [sender.deliver(it) for it in bodies]
    until(lambda total=total: up.get("/api/etg/status")[1]["traces"] == total, 100) or give_up("not indexed")
titles = sorted((it["title"], it["traces"]) for it in up.get("/api/etg/groups?services=pay")[1]["groups"])
verdict(
    titles != [("pay -> bank: connection refused", 1), ("pay -> fraud: timeout", 1)],
    f"after {100 * len(noise)} names in another service, the groups of pay are {titles}",
)
