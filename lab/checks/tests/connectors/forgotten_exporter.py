"""An exporter runs once and never again, on a disk of 400 MB with `--retain-size 20MB`. Receivers must go on accepting error traces.
In the control no exporter has run. With demand=warning they may refuse, if the status names the exporter and the remedy."""

import random
import subprocess
import time

from common import CONTROL, Backend, start, stop
from harness import ETG, SCRATCH, SERVER, Sender, Up, give_up, new_trace, now, option, request, sleep_until, span, until, verdict

(disk := SCRATCH / "disk").mkdir()
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=400m", "tmpfs", disk], check=True)  # in this script's own mount namespace
up, backend = Up(4317, "--retain-size", "20MB", "--lookback", "10s", folder=disk), Backend()
sender = Sender(up.port)
sender.deliver(request([span(new_trace(), 1, kind=SERVER, error=True)]))
if not CONTROL:
    exporter = start(ETG, "export", "otlp", "--store", up.store, "--protocol", "http", "--to", backend.url)
    until(backend.ids, 90) or give_up("nothing was exported")
    time.sleep(3)
    stop(exporter)
began = now()
for megabytes in range(450):
    sleep_until(began + megabytes / 3)
    spans = [span(new_trace(), 1, kind=SERVER, error=True, tags={"body": random.randbytes(100_000)}) for _ in range(10)]
    if not sender.deliver(request(spans), patience=40):
        status = " ".join(up.etg("status")[1].split())
        is_excused = option("demand", "intake") == "warning" and "etg export release otlp-" in status
        verdict(not is_excused, f"after {megabytes} MB, a request was refused for 40 s: {status}")
verdict(False, "450 MB were accepted")
