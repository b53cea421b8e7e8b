"""`etg cat --follow --checkpoint FILE | a slow loop` is stopped with Ctrl-C, and started again. The control is stopped once the loop has
caught up."""

import os
import signal
import subprocess
import time
from pathlib import Path

from files import CONTROL, Cluster, append, end, healthy, line, make_streams, new_id, output
from harness import ETG, give_up, until, verdict

paths, traces = make_streams(1), {new_id() for _ in range(60)}
append(paths[0], "".join(line(it, tags="error=1") for it in traces) + healthy(21_000))
cluster = Cluster()
until(lambda: len(output()) == len(traces), 30) or give_up("nothing is output")
PIPELINE = (
    f'"{ETG}" cat --store store --follow --checkpoint checkpoint --format otlp-json | while read -r trace; '
    'do echo "$trace" >> handled; sleep 0.2; done'
)
first = subprocess.Popen(["sh", "-c", PIPELINE], start_new_session=True, preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL))
time.sleep(20 if CONTROL else 3)
os.killpg(first.pid, signal.SIGINT)
first.wait()
end(paths)
subprocess.run(["sh", "-c", PIPELINE], timeout=120)
skipped = sum(it not in Path("handled").read_text() for it in traces)
verdict(skipped > 1, f"{skipped} of {len(traces)} traces never reached the loop")
