"""Answers of Jaeger's API that differ from the store, and do not say so."""

import json
import time

from common import CONTROL, Page, failure, finished_store, stored
from harness import CLIENT, SERVER, Sender, Up, give_up, new_trace, option, request, say, span, until, verdict

case = option("case", "summaries")
if case == "summaries":
    # 100 traces of 500 spans, each with a resource such as a JVM's.
    resource = {"process.command_args": "x" * (10 if CONTROL else 700)}
    traces = [new_trace() for _ in range(100)]

    def spans(it):
        return [span(it, id=1, kind=SERVER, error=True), *(span(it, parent=1) for _ in range(499))]

    page = Page(finished_store(request(spans(it), resource=resource) for it in traces))
    query = {
        "query.service_name": "shop",
        "query.start_time_min": "2000-01-01T00:00:00Z",
        "query.start_time_max": "2100-01-01T00:00:00Z",
        "query.search_depth": 100,
    }
    status, body = page.get("/api/v3/trace-summaries", raw=True, **query)
    say("/api/v3/traces says that it stopped early:", b"stopped early" in page.get("/api/v3/traces", raw=True, **query)[1])
    found, is_told = len(json.loads(body).get("summaries", [])), status != 200 or b"stopped early" in body or b"warning" in body
    verdict(found < 100 and not is_told, f"trace-summaries gives {status} with {found} of 100 traces; says that it stopped: {is_told}")
elif case == "name":
    name = "SELECT " + ", ".join(f"orders.column_{it}" for it in range(3 if CONTROL else 20)) + " FROM orders"
    page = Page(finished_store([failure("shop", name)]))
    [listed] = page.get("/api/services/shop/operations")[1]["data"]
    found = page.get("/api/traces", service="shop", operation=listed)[1]["data"]
    verdict(
        len(found) != 1,
        f"a name of {len(name)} bytes is listed with {len(listed)}, and the search for what is listed finds {len(found)} traces",
    )
elif case == "late":
    up, trace = Up(4317), new_trace()
    sender, late = Sender(up.port), request([span(trace, id=3, parent=2, kind=SERVER)], "mail")
    sender.deliver(
        request([span(trace, id=1, kind=SERVER, error=True), span(trace, id=2, parent=1, kind=CLIENT)], "shop") + (late if CONTROL else b"")
    )
    until(lambda: stored(up.store), 90) or give_up("no output")
    sender.deliver(late)

    def spans():
        return len(up.get(f"/api/traces/{trace.hex()}")[1]["data"][0]["spans"])

    time.sleep(3)
    until(lambda: spans() == 3, 60) or give_up("no late span")
    time.sleep(5)
    links = up.get("/api/dependencies")[1]["data"]
    verdict(not any(it["child"] == "mail" for it in links), f"the trace shows a call from shop to mail, and the dependencies are {links}")
