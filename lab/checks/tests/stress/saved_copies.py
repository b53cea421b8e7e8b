"""A default `etg up` on a disk of its own. 100 jobs fail early and go on, each with a span of 3 kB every 0.4 s, so each stays under 2 MB.

The control sends the same spans, but each job ends after 20 s and another begins."""

import random
import subprocess
from collections import Counter

from harness import INTERNAL, SCRATCH, SERVER, Canary, Sender, Up, new_trace, option, request, say, sleep_until, span, verdict
from load import CONTROL

SECONDS, JOBS, DISK = option("seconds", 240), option("jobs", 100), option("disk", "1500m")
(disk := SCRATCH / "disk").mkdir()
subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={DISK}", "tmpfs", disk], check=True)  # in this script's own mount namespace
up = Up(4400, folder=disk)
canary, sender, refused, most, steps = Canary(up), Sender(4400), 0, Counter(), 50 if CONTROL else int(SECONDS / 0.4)
for tick in range(int(SECONDS / 0.4)):
    sleep_until(1 + 0.4 * tick)
    step = tick % steps
    if step == 0:
        traces = [new_trace() for _ in range(JOBS)]
    spans = [span(it, 2 + step, 1, "step", INTERNAL, step == 0, {"text": random.randbytes(1500).hex()}) for it in traces]
    refused += sender.post(request(spans + [span(it, 1, None, "job", SERVER, True) for it in traces if step == steps - 1])) != 200
    if tick % 50 == 49:
        sizes = {
            name: int(subprocess.run(["du", "-sm", up.store / name], capture_output=True).stdout.split()[0])
            for name in ("log", "windows", "tables")
        }
        most |= Counter(sizes)
        say(f"{tick * JOBS * 3 // 1000} MB sent, {refused} requests refused; MB in the store: {sizes}; {up.status()[:200]}")
canary.drain(option("patience", 40))
kept = up.output("--service", "canary")[0]
gone = sum(id not in kept for id in canary.sent if id in canary.seen)
say(up.etg("status")[1], up.problems())
verdict(
    refused + len(canary.refused) > 0 or gone > 0,
    f"{refused} requests of the jobs were refused, and {gone} other error traces deleted; {canary.summary()}; the most MB: {dict(most)}",
)
