"""Jaeger's `/api/dependencies` does not have the calls of the stored traces.

case=superseded: sampled traces fail later, in a new service. In the control they fail at once.
case=retention: retention deletes traces, and their calls still count. The control has no retention.
Each trace has one call from `shop` to `bank`, and a failing one from there to `ledger`.
"""

import time

from common import CONTROL, HOME, STORE, get, output, start, stop, up
from harness import CLIENT, ETG, SERVER, Sender, give_up, new_trace, option, request, span, until, verdict

case = option("case", "superseded")
flags = ["--keep-percent", 100] if case == "superseded" else [] if CONTROL else ["--retain", "20s"]
cluster = up("--reach-time", "1s", "--hold", "3s", "--lookback", "10s" if case == "retention" else "5m", *flags)
start(ETG, "query", "--store", STORE, "--index", HOME / "index", log="query")
sender = Sender(4317)


def send_calls(ids):
    callers = request([span(it, 1, kind=CLIENT) for it in ids], "shop")
    sender.deliver(callers + request([span(it, 2, 1, kind=SERVER) for it in ids], "bank"))


def send_errors(ids):
    sender.deliver(request([span(it, 3, 2, kind=SERVER, error=True) for it in ids], "ledger"))


for _ in range(1 if case == "superseded" else option("seconds", 60)):
    ids = [new_trace() for _ in range(20)]
    send_calls(ids)
    if case == "superseded" and not CONTROL:
        until(lambda ids=ids: len(output("--class", "sampled")) == len(ids), 60) or give_up("nothing was sampled")
    send_errors(ids)
    time.sleep(1)
until(lambda: {it.hex() for it in ids} <= output().keys(), 60) or give_up("the traces were not output")
stop(cluster)
time.sleep(20)
stored, listed = len(output()), len(get("/api/traces?service=shop&limit=10000")[1]["data"])
calls = {it["child"]: it["callCount"] for it in get("/api/dependencies")[1]["data"]}
verdict(calls != {"bank": stored, "ledger": stored}, f"the calls are {calls}; the store has {stored} traces, and a search finds {listed}")
