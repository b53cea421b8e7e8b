"""Spans of a series that exists are counted under the overflow series, if their request has many other names before them.

By default: 2,000 queries whose names are 1.5 kB of SQL with its values, and then 100 checkouts. With series=N: that limit, and 2N short
names.
The control sends the same spans in the other order.
"""

import time

from harness import SERVER, Up, give_up, new_trace, option, request, span, until, verdict
from sampling import CONTROL, calls, send

SERIES = option("series", 0)
up = Up(4317, "--span-metrics", *(["--span-metrics-series", str(SERIES)] if SERIES else []))


def checkouts():
    return [span(new_trace(), name="POST /checkout", kind=SERVER) for _ in range(100)]


send(up.port, request(checkouts()))
until(lambda: calls(up) or time.sleep(0.5), 60)
noise = [span(new_trace(), name=f"GET /seats/{it}" if SERIES else f"SELECT {it} " + "x" * 1500) for it in range(2 * SERIES or 2000)]
send(up.port, request(checkouts() + noise if CONTROL else noise + checkouts()))
until(lambda: sum(calls(up).values()) == 200 + len(noise) or time.sleep(0.5), 60) or give_up("not all are counted")
counted = sum(count for labels, count in calls(up).items() if "checkout" in labels)
verdict(counted != 200, f"200 checkouts were sent, and their series counts {counted}")
