"""An index that once reached --index-size stays cut under any larger limit, and the page does not warn of it. `then` is raised, groups
or same."""

import json
import random
import re
import signal
import time

from common import CONTROL, Page, etg, finished_store, stored
from harness import SERVER, new_trace, option, request, say, span, verdict

then, count = option("then", "raised"), 150_000
start = time.time() - 600


def tags():
    return {f"key{it}": random.randbytes(6).hex() for it in range(8)}


traces = [new_trace() for _ in range(count)]
spans = [span(it, kind=SERVER, error=True, start=start + number / 500, tags=tags()) for number, it in enumerate(traces)]
store = finished_store((request(spans[at : at + 50]) for at in range(0, count, 50)), "--reach", 20)


def warnings(page):
    return re.findall(r'"[^"]*index-size[^"]*"', "".join(page.get(f"/api/etg/{it}", raw=True)[1].decode() for it in ("cluster", "status")))


limit = [] if CONTROL else ["--index-size", "16MB"]
page = Page(store, *limit, index=None)
time.sleep(12)
say("first:", page.get("/api/etg/status")[1]["traces"], "of", len(stored(store)), "traces; warnings:", warnings(page))
page.stop(signal.SIGTERM)
if then == "groups":
    code, out, errors = etg("groups", "--store", store, "--last", "1h", "--json")
    counted = sum(it["traces"] for it in json.loads(out)["groups"])
    verdict(counted != count, f"`etg groups` counts {counted} of {count} traces, exits with {code}, and warns: {errors!r}")
page.flags = ["--index-size", "10GB"] if then == "raised" else limit
page.start()
time.sleep(15)
counted, status = page.get("/api/etg/status")[1]["traces"], page.get(f"/api/traces/{traces[0].hex()}")[0]
verdict(
    counted != count and (then == "raised" or not warnings(page)),
    f"after a restart with {' '.join(page.flags)}: {counted} of {count} traces, the oldest gets {status}, warnings: {warnings(page)}",
)
