"""Beside over 250 groups that fail steadily, a new failure neither surges nor alerts."""

import time

from common import CONTROL, Webhook, failure
from harness import Sender, Up, give_up, now, say, sleep_until, verdict

steady = 200 if CONTROL else 300
hook = Webhook()
up = Up(4317, "--notify-webhook", hook.url + "/hook")
sender, began = Sender(up.port), now()
for second in range(110):
    body = b"".join(failure(f"service{number}") for number in range(steady))
    body += b"".join(failure("pay") for _ in range(3)) if 60 <= second < 75 else b""
    sender.deliver(body) or give_up("refused")
    sleep_until(began + second + 1)
time.sleep(10)
group = up.get("/api/etg/groups?services=pay")[1]["groups"][0]
listed = [it for it in up.get("/api/etg/groups")[1]["groups"] if it["service"] == "pay"]
say("with services=pay:", group["traces"], "traces, surge", group["surge"])
verdict(
    not hook.of("pay", "firing"),
    f"45 new failures in 15 s beside {steady} steady groups: {len(hook.of('pay'))} notices, listed {len(listed)} times on the page",
)
