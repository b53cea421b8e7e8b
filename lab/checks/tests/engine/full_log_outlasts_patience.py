"""D7 (bugs 105 and 902). A log that a burst has stopped says so and takes nothing, also after every sender has given up. Once
`etg accept-gap` has run, it takes every request, and traces are prompt again.

`control=1` has no burst.
"""

import random
import time

from harness import Canary, Sender, Up, new_trace, now, option, request, sleep_until, span, verdict

PATIENCE, LOOKBACK = 30, 20
up = Up(4750, "--log-size", "4MB", "--lookback", f"{LOOKBACK}s", "--hold", "10s", "--sender-patience", f"{PATIENCE}s")
canary, sender = Canary(up), Sender(up.port)
sleep_until(10)
for size in [] if option("control", 0) else [50_000, 5_000, 500, 50]:
    while sender.deliver(
        request([span(new_trace(), tags={"text": random.randbytes(size).hex()})]), patience=PATIENCE if size == 50_000 else 0
    ):
        pass
given_up_at = now()
sleep_until(given_up_at + PATIENCE + LOOKBACK + 70)
if not option("control", 0):
    status = up.etg("status")[1]
    "accept-gap" in status or verdict(True, f"the log has not stayed stopped: {status}")
    large = request([span(new_trace(), tags={"text": random.randbytes(50_000).hex()})])
    sender.deliver(large, patience=0) and verdict(True, "the stopped log has taken a request")
    up.etg("accept-gap", "--yes")
    time.sleep(70)
began = now()
time.sleep(10)
canary.drain(20)
refused, waits = [it for it in canary.refused if it >= began], canary.waits(began)
verdict(
    bool(refused) or not waits or waits[-1] > 15,
    f"{began - given_up_at:.0f} s after the burst, {len(refused)} small requests were refused and {len(waits)} taken. {up.status()}",
)
