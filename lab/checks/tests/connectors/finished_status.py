"""An exporter of a finished store cannot reach its backend. `etg status` should show that. In the control the store is still followed."""

import time

from common import CONTROL, STREAMS, etg, export_otlp, files, line, output, up
from harness import free_port, give_up, until, verdict

files(1)[0].write(line("a1", error=True))
cluster = up("--streams", STREAMS, "--reach-time", "1s", *["--follow"] * CONTROL)
until(lambda: time.sleep(0.5) or output() and (CONTROL or cluster.poll() == 0), 60) or give_up("no output")
exporter = export_otlp(f"http://127.0.0.1:{free_port()}", "--name", "jaeger")
is_shown = until(lambda: time.sleep(1) or "jaeger" in etg("status")[1], 40)
verdict(
    not is_shown,
    f"the exporter {'runs' if exporter.poll() is None else 'has ended'} and has sent nothing; the status says: "
    f"{etg('status')[1].splitlines()[0]}",
)
