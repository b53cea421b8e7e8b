"""Five traces are output as sampled. Then each gains an error whose parent is still running, so that it is held.
The list must have each once. Control: the parent is there, so nothing is held."""

import time

from common import CONTROL, Cluster, Page
from harness import SERVER, Sender, give_up, new_trace, request, span, until, verdict

up = Cluster(4317, "--keep-percent", "100")
page, sender, traces = Page(up.store), Sender(up.port), [new_trace() for _ in range(5)]


def listed(kind):
    return [(it["id"][:6], it["class"], it["state"]) for it in page.search(**{"class": kind})]


sender.deliver(request([span(it, 1, kind=SERVER) for it in traces], "web"))
until(lambda: len(listed("sampled")) == 5, 60) or give_up("the traces were not sampled")
sender.deliver(request([span(it, 3, 1 if CONTROL else 2, error=True) for it in traces], "job"))
until(lambda: len(listed("error")) == 5, 60) or give_up("the errors are not listed")
time.sleep(20)
rows = sorted(listed("kept"))
verdict(len(rows) != 5, f"5 traces have {len(rows)} rows, such as {rows[:2]}")
