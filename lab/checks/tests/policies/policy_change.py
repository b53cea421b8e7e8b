"""`etg reconfigure` and the sampled class.

case=before: slow traces are acknowledged under `--keep-slower-than 2s`. Afterwards that is raised to 10 s. The control changes the
buckets instead.
  With stall=N the assembler is paused for N s before the change, while such traces keep coming.
case=flags: only `--policies` is given, and `--keep-slower-than` must stay. The control gives only `--span-metrics`.
"""

import os
import signal
import time

from harness import SERVER, background, new_trace, option, request, say, span, verdict
from sampling import CONTROL, has, reconfigure, send, settle, start, write_policies

CASE, STALL = option("case", "before"), option("stall", 0)
up, backend = start("--policies", write_policies(has("tenant", "a")), "--keep-slower-than", "2s")


def slow(traces):
    return send(up.port, request([span(it, kind=SERVER, seconds=3) for it in traces])) or traces


traces = []
if CASE == "before":
    assembler = up.nodes()["assembler"]["pid"]
    STALL and os.kill(assembler, signal.SIGSTOP)
    for _ in range(5 * (STALL or 10)):
        traces += slow([new_trace() for _ in range(10)])
        time.sleep(0.2)
    changing = background(lambda: say(reconfigure(up, *(["--span-metrics"] if CONTROL else ["--keep-slower-than", "10s"]))))
    time.sleep(1)
    os.kill(assembler, signal.SIGCONT)
    changing.join()
else:
    say(reconfigure(up, *(["--span-metrics"] if CONTROL else ["--policies", write_policies(has("tenant", "a", "b"))])))
    traces = slow([new_trace() for _ in range(100)])
settle(up, backend)
stored = up.output("--class", "all")[0]
kept = sum(it.hex() in stored for it in traces)
when = "acknowledged before the command began" if CASE == "before" else "sent after the command"
verdict(kept < len(traces), f"of {len(traces)} traces of 3 s that were {when}, {kept} are kept")
