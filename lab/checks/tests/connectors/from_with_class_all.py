"""`etg cat --class all --from CHECKPOINT`, with the checkpoint that `etg show` prints for a trace, must begin with that trace, whole.

The trace shares its part with a late record of two spans. With control=1 there is no late record."""

import collections
import json
import time

from common import CONTROL, etg, output, up_with_otlp
from harness import give_up, new_trace, request, span, until, verdict

cluster, sender = up_with_otlp("--reach-time", "1s")
first, traces = new_trace(), []
sender.deliver(request([span(first, 1, error=True)]))
until(lambda: time.sleep(0.5) or output(), 60) or give_up("no output")
for turn in range(40):
    traces.append(new_trace())
    late = [span(first, 100 + 2 * turn + n, 1) for n in range(2)] * (not CONTROL)
    sender.deliver(request([span(traces[-1], n, 1 if n > 1 else None, error=n == 1) for n in range(1, 6)] + late))
    time.sleep(0.15)
until(lambda: time.sleep(1) or len(output()) == 41, 60) or give_up("no output")
time.sleep(3)
results = collections.Counter()
for id in (it.hex() for it in traces):
    checkpoint = json.loads(etg("show", id, "--json")[1])["checkpoint"]
    spans = {kind: len(output("--class", kind, "--from", checkpoint).get(id, [[]])[0]) for kind in ("error", "all")}
    spans["error"] == 5 or give_up("--class error lacks spans too")
    results[spans["all"]] += 1
verdict(set(results) != {5}, f"how often a trace of 5 spans was printed with so many: {dict(results)}")
