"""Two copies share an export. The packets of one to the backend are dropped. The other must take its shares over once it has not
delivered for 10 s.

With control=1 the packets are answered with a reset, so the copy's connections are refused."""

import subprocess
import time

from common import CONTROL, Backend, etg, export_otlp, logged, up_with_otlp
from harness import SERVER, background, give_up, new_trace, now, option, request, say, span, until, verdict

(cluster, sender), backend, sent = up_with_otlp("--reach-time", "1s"), Backend(), {}
copies = [
    export_otlp(backend.url, "--shares", 4, log=f"exporter-{n}", before=["setpriv", "--regid", 7000 + n, "--clear-groups"])
    for n in range(2)
]


def send():
    while True:
        ids = [new_trace() for _ in range(40)]
        sender.deliver(request([span(it, kind=SERVER, error=True) for it in ids])) and sent.update({it.hex(): now() for it in ids})
        time.sleep(0.1)


background(send)
until(lambda: all("is taken" in logged(f"exporter-{n}", ["is taken"]) for n in range(2)), 60) or give_up("the copies do not share")
time.sleep(12)
rule = f"meta skgid 7001 tcp dport {backend.port} " + ("reject with tcp reset" if CONTROL else "drop")
subprocess.run(
    ["nft", "-f", "-"], input=f"table inet cut {{ chain out {{ type filter hook output priority 0; {rule}; }}; }}", text=True, check=True
)
cut_at, limit = now(), option("seconds", 150)
time.sleep(5)
awaited = {id for id, at in list(sent.items()) if at > cut_at}
is_over = until(lambda: time.sleep(1) or awaited <= backend.ids(), limit)
waited, got = now() - cut_at, backend.ids()
missing = sum(id not in got for id, at in list(sent.items()) if at < now() - 10)
say("status:", [it for it in etg("status")[1].split("\n") if "otlp-" in it or "✓" in it])
say("the copy that is cut off:", logged("exporter-1", ["WARN", "handed"]))
verdict(
    waited > 45,
    f"its shares were {'taken over after' if is_over else 'still not taken over after'} {waited:.0f} s; "
    f"{missing} of {len(sent)} traces have not reached the healthy backend",
)
