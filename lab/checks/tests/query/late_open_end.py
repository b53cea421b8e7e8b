"""A trace stays `complete` when a late span shows that another is missing."""

import json
import time

from common import CONTROL, stored
from harness import SERVER, Sender, Up, give_up, new_trace, request, span, until, verdict

up, trace = Up(4317, "--hold", "5s"), new_trace()
sender, orphan = Sender(up.port), request([span(trace, parent=77, kind=SERVER)], "mail")
sender.deliver(request([span(trace, id=1, kind=SERVER, error=True)]) + (orphan if CONTROL else b""))
until(lambda: stored(up.store), 90) or give_up("no output")
sender.deliver(orphan)


def get(route):
    return up.get(f"/api/etg/{route}/{trace.hex()}")[1]


time.sleep(20)
len(get("traces")["spans"]) == 2 or give_up("no late span")
states = {
    "the page": get("traces")["completeness"]["state"],
    "its list": up.get("/api/etg/traces")[1]["traces"][0]["state"],
    "etg show": json.loads(up.etg("show", trace.hex(), "--json")[1])["completeness"]["state"],
    "recent/ID": get("recent")["completeness"]["state"],
}
verdict("complete" in states.values(), f"a span's parent is missing, and the states are {states}")
