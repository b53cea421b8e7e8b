"""Two copies share an export. The backend refuses the spans called a and b, which are set aside. One copy is paused for 15 s, and
meanwhile the backend begins to accept a. Later it accepts everything. Every span must then arrive. With control=1 no copy is paused."""

import os
import signal
import time
from pathlib import Path

from common import CONTROL, STORE, Backend, etg, export_otlp, logged, up_with_otlp
from harness import field, give_up, new_trace, now, option, request, say, span, until, verdict

refused, sent = {"a", "b"}, set()
backend = Backend(lambda _, spans: (400, field(2, "not yet"), {}) if any(it.name in refused for it in spans) else None)
cluster, sender = up_with_otlp("--reach-time", "1s")
copies = [export_otlp(backend.url, "--shares", 2, log=f"exporter-{n}") for n in range(2)]


def send(names):
    ids = [new_trace() for _ in names]
    sender.deliver(request([span(id, name=name, error=True) for id, name in zip(ids, names, strict=False)])) or give_up(
        "a request was refused"
    )
    return {it.hex() for it in ids}


def traffic(seconds):
    for _ in range(2 * seconds):
        send(["good"] * 10)
        time.sleep(0.5)


traffic(8)
sent = send(["a", "b", "good"] * 12)
traffic(8)


def set_aside():
    return list(Path(STORE).glob("exports/*/set-aside/*"))


len(set_aside()) >= 2 or give_up("nothing was set aside")
CONTROL or os.kill(copies[0].pid, signal.SIGSTOP)
refused = {"b"}
traffic(15)
os.kill(copies[0].pid, signal.SIGCONT)
traffic(10)
refused, accepts_at = set(), now()
until(lambda: traffic(2) or sent <= backend.ids(), option("seconds", 150))
missing = len(sent - backend.ids())
say("status:", " ".join(" ".join(it.split()) for it in etg("status")[1].split("\n") if "otlp-" in it or it[:1] in "✓✗▲!"))
say("still set aside:", [it.name for it in set_aside()], logged("exporter-0", ["is gone"]))
verdict(
    missing > 0,
    f"{missing} of {len(sent)} traces have not arrived, {now() - accepts_at:.0f} s after the backend began to accept everything",
)
