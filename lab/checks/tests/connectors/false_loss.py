"""Two exporters without --shares send to one backend, which is away for a while. One is paused while the other sends everything and
retention runs.

It must report no loss when it goes on. With control=1 it is not paused."""

import os
import random
import signal
import time

from common import CONTROL, Backend, etg, export_otlp, logged, up_with_otlp
from harness import new_trace, request, say, span, until, verdict

is_away, sent = False, set()
backend = Backend(lambda *_: (503, b"", {}) if is_away else None)
cluster, sender = up_with_otlp("--reach-time", "1s", "--retain-size", "1MB")
exporters = [export_otlp(backend.url, log=f"exporter-{n}") for n in range(2)]


def traffic(seconds):
    for _ in range(10 * seconds):
        ids = [new_trace() for _ in range(10)]
        sender.deliver(request([span(it, error=True, tags={"body": random.randbytes(1000).hex()}) for it in ids])) and sent.update(
            it.hex() for it in ids
        )
        time.sleep(0.1)


traffic(4)
is_away = True
traffic(8)
CONTROL or os.kill(exporters[0].pid, signal.SIGSTOP)
is_away = False
traffic(30)
os.kill(exporters[0].pid, signal.SIGCONT)
traffic(15)
until(lambda: time.sleep(1) or sent <= backend.ids(), 60) or verdict(True, f"{len(sent - backend.ids())} traces are really lost")
reports = [logged(f"exporter-{n}", ["are lost"], 10**6) for n in range(2)]
say("status:", " ".join(" ".join(it.split()) for it in etg("status")[1].split("\n") if "otlp-" in it))
verdict(
    any(reports),
    f"the backend has all {len(sent)} traces; the exporters report {sum(it.count('are lost') for it in reports)} losses: "
    f"{''.join(reports)[-100:]}",
)
