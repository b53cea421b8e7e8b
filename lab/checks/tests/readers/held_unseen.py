"""A failing job that grows quickly is not on the page while it is held, or stays there as it was long ago.

The job fails at once, and then sends `spans` spans with `bytes` of text each second. Its last span is another error,
and its root does not come. In the control, it sends one span a second.
"""

import time

from common import CONTROL, get, up
from harness import Sender, give_up, new_trace, now, option, request, span, until, verdict

up("--page", "127.0.0.1:16686")
sender, job, sent = Sender(4317), new_trace(), 2
count, padding = 1 if CONTROL else option("spans", 200), "x" * option("bytes", 1000)
sender.deliver(request([span(job, parent=1, error=True)]))
began = now()
for _ in range(option("seconds", 40)):
    sender.deliver(request([span(job, parent=1, tags={"statement": padding}) for _ in range(count)]))
    sent += count
    time.sleep(1)
sender.deliver(request([span(job, parent=1, error=True)], "ledger"))


def shown():
    time.sleep(1)
    status, trace, _ = get(f"/api/etg/traces/{job.hex()}")
    status in (200, 404) or give_up(status, trace)
    return len(trace["spans"]) + trace["spans_left_out"] if status == 200 else 0


is_shown = until(lambda: shown() > 0.75 * sent, 40)
groups = get("/api/etg/groups")[1]["group_count"]
verdict(
    not is_shown, f"{now() - began:.0f} s after the first error, the page has {shown()} of {sent} spans, and {groups} groups of failures"
)
