"""Requests below the stated limit, one at a time, to a receiver with `--redact`. Their spans carry base64, which gzip shrinks little.
The control has no `--redact`."""

import base64
import random
import time

from harness import SERVER, Sender, new_trace, option, request, say, span, verdict
from load import CONTROL, Run

run = Run("--memory", option("memory", "64MiB"), *(["--redact", "user.email"] * (not CONTROL)))
count, sender = int(option("size", 15.5) * 2**20 / 2090), Sender(4400, 30)
for _ in range(3):
    body = request(
        [
            span(new_trace(), 1, None, "get", SERVER, n == 0, {"http.request.body": base64.b64encode(random.randbytes(1500))})
            for n in range(count)
        ]
    )
    say(f"{len(body) / 2**20:.1f} MiB:", sender.post(body, zip=True), sender.reply[:200]), time.sleep(1)
peak, budget = run.peaks["receiver"], run.budgets["receiver"]
verdict(peak > budget, f"the receiver took {peak / 2**20:.1f} of {budget / 2**20:.0f} MiB")
