"""With the manual's `--span-metrics-series 50000`, one batch of 8,192 spans whose names are 1.4 kB of SQL stops the counting for good.

then=log goes on with 1 MB/s of ordinary traffic, in a log of 100 MB with a lookback of 10 s, after turning span metrics off. Nothing may
be refused.
The control sends the same spans in two requests.
"""

import random
import time

from harness import Sender, Up, new_trace, now, option, request, say, span, until, verdict
from sampling import CONTROL, calls, reconfigure, send, settle

IS_LOG = option("then", "count") == "log"
up = Up(4317, "--span-metrics-series", "50000", *["--log-size", "100MB", "--lookback", "10s", "--hold", "8s"] * IS_LOG)
queries = [span(new_trace(), name=f"SELECT {it} " + "x" * 1400) for it in range(8192)]
for part in [queries[:4096], queries[4096:]] if CONTROL else [queries]:
    send(up.port, request(part))
if IS_LOG:
    time.sleep(10)
    reconfigure(up, "--span-metrics=false")
    sender, began, refused_since = Sender(up.port), now(), None
    while now() < began + 200 and now() < (refused_since or now()) + 60:
        status = sender.post(request([span(new_trace(), tags={"payload": random.randbytes(1000).hex()}) for _ in range(100)]))
        refused_since = None if status == 200 else refused_since or now()
        time.sleep(0.1)
    say(up.status(), up.problems(4))
    verdict(
        refused_since is not None,
        f"every request is refused from {refused_since:.0f} s on: {sender.reply[-100:]}" if refused_since else "nothing is refused",
    )
send(up.port, request([span(new_trace(), name="POST /checkout") for _ in range(100)]))
settle(up)


def count():
    return sum(count for labels, count in calls(up).items() if "checkout" in labels)


until(lambda: count() or time.sleep(1), 60)
say(up.status(), up.usage(), up.problems(2))
verdict(count() != 100, f"of 100 later checkouts, {count()} are counted after {now():.0f} s")
