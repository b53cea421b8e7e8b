"""For 80 s, 10,000 traces a second fail, and each lacks its parent for 45 s. The one assembler is slow for 20 s of that, as beside a
busy neighbour.

No hold runs out, as every parent comes in time. So the control, which only has `--hold 4m`, should make no difference."""

import random
import signal
import time

from harness import SERVER, background, now, option, request, sleep_until, verdict
from load import CONTROL, Run, fill, tid, tspan

RATE, SECONDS = option("rate", 10000), option("seconds", 80)
run, traces, rounds = Run(*["--hold", "4m"] * CONTROL), [tid(it) for it in range(RATE // 10)], []
first, roots = (
    request([tspan(it, 2, 1, "call", SERVER, True) for it in traces]),
    request([tspan(it, 1, None, "root", SERVER) for it in traces]),
)


def slow():
    sleep_until(45)
    while now() < 65:
        run.signal("assembler", signal.SIGSTOP), time.sleep(0.18), run.signal("assembler", signal.SIGCONT), time.sleep(0.02)


option("slow", 1) and background(slow)
for tick in run.ticks(SECONDS + 45):
    if tick < 10 * SECONDS:
        rounds.append(random.randbytes(8)), run.send(fill(first, rounds[-1]))
    tick >= 450 and run.send(fill(roots, rounds[tick - 450]))
ended = now()
run.canary.drain(option("patience", 150))
left, output = (
    sum(id not in run.canary.seen for id in run.canary.sent),
    next((it for it in run.up.etg("status")[1].split("\n") if it.startswith("Traces")), "all is out"),
)
verdict(left > 0, f"{now() - ended:.0f} s after the last span: {' '.join(output.split())}; {run.canary.summary()}; {run.figures()}")
