"""The policies, with a long list of tenants, are changed many times in a row under light traffic.

Error traces must stay prompt, and nodes within their memory. The control has two changes.
"""

import time

from harness import Canary, Sender, background, new_trace, option, request, say, span, verdict
from sampling import CONTROL, has, reconfigure, start, write_policies


def policies(number):
    values = [f"tenant-{number}-{it}" for it in range(option("values", 500))]
    return write_policies(has("tenant", *values, enabled_regex_matching=bool(option("patterns", 0))))


def traffic():
    sender = Sender(up.port)
    while True:
        sender.deliver(request([span(new_trace(), 1, tags={"tenant": "other"}) for _ in range(50)]))
        time.sleep(0.1)


up, backend = start("--policies", policies(0), "--memory", "64MiB", "--assembler-memory", "64MiB")
canary = Canary(up)
background(traffic)
time.sleep(15)
for number in range(2 if CONTROL else option("changes", 25)):
    reconfigure(up, "--policies", policies(number + 1))
say("changed")
time.sleep(20)
canary.drain(30)
usage = up.usage()
peak = max(usage[it][1] for it in ("collector", "assembler", "receiver"))
verdict(canary.waits()[-1] > 16 or peak > 68, f"{canary.summary()}; CPU seconds and MB: {usage} {up.problems(2)!r}")
