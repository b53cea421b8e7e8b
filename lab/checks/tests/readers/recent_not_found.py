"""`/api/etg/recent/ID` says "trace not found" of an acknowledged trace, if the server starts while the bucket is down.

Give bucket=1. In the control, the bucket stays up.
"""

import time

from common import BUCKET, CONTROL, HOME, STORE, get, start, stop, up
from harness import ETG, Sender, give_up, listens, new_trace, request, span, until, verdict

up()
trace = new_trace()
Sender(4317).deliver(request([span(trace)])) or give_up("not acknowledged")
time.sleep(10)
if not CONTROL:
    stop(BUCKET)
start(ETG, "query", "--store", STORE, "--index", HOME / "index", log="query")
until(lambda: listens(16686), 60) or give_up("no server")
time.sleep(10)
statuses = {route: get(f"/api/etg/{route}/{trace.hex()}")[0] for route in ("recent", "traces")}
verdict(statuses["recent"] == 404, f"the statuses are {statuses}")
