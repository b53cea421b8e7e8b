"""Two webhooks whose URLs differ only in the query share one ledger, so a restart repeats or loses notices."""

import os
import signal
import time

from common import CONTROL, Cluster, Page, Webhook, failure
from harness import SERVER, Sender, background, give_up, new_trace, now, request, say, sleep_until, span, until, verdict

a, b = ("/a", "/b") if CONTROL else ("/send?team=a", "/send?team=b")
hook = Webhook()
hook.down.add(b)
up = Cluster(4317)
page = Page(up.store, "--notify-webhook", hook.url + a, "--notify-webhook", hook.url + b)
sender, began = Sender(up.port), now()
for second in range(35):
    sender.deliver(request([span(new_trace(), kind=SERVER)]) + (b"".join(failure("pay") for _ in range(5)) if second >= 25 else b""))
    sleep_until(began + second + 1)
background(lambda: [(sender.deliver(request([span(new_trace(), kind=SERVER)])), time.sleep(1)) for _ in range(999)])
until(lambda: hook.of("pay", "resolved", a), 120) or give_up("the first webhook was not told")
time.sleep(2)
page.stop(signal.SIGTERM)
say("restart; ledgers:", os.listdir(up.store / "notifications"))
hook.down.clear()
page.start()
until(lambda: hook.of("pay", "resolved", b), 70)
told = [[it[2] for it in hook.of("pay", path=path)] for path in (a, b)]
verdict(told != [["firing", "resolved"]] * 2, f"the healthy webhook got {told[0]}, and the one that was down got {told[1]}")
