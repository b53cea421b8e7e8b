"""A request whose failing value is masked is acknowledged just before `etg upgrade`, and its retry comes after it.

All nodes are new and have the same flags. The spans must count once. The control leaves `etg upgrade` out.
"""

import time

from checker import read, release, run, up
from harness import ETG, SERVER, Sender, give_up, new_trace, option, request, span, until, verdict

SETTINGS = ["--error-rule", "outcome=declined", "--span-metrics"]
run(release("57fcce70"), "init", "--store", "store", "--request-log", *SETTINGS)
up(ETG, "store", *SETTINGS, "--redact", "outcome")
traces = [new_trace() for _ in range(20)]
body = request([span(it, id=1, name="root", kind=SERVER, tags={"outcome": "declined"}) for it in traces])
time.sleep(3)
Sender(4317).deliver(body)  # this reply is taken to be lost
if not option("control", 0):
    code, _, errors = run(ETG, "upgrade", "--store", "store")
    code == 0 or give_up(errors)
time.sleep(5)  # a Collector's first backoff
Sender(4317).deliver(body)
until(lambda: time.sleep(1) or len(read("store")[0]) == len(traces), 90) or give_up("the traces did not come out")
time.sleep(12)
output, late = read("store")[0], read("store", "--late")[0]
doubled = sum(sum(map(len, output[it] + late.get(it, []))) > 1 for it in output)
lines = run(ETG, "metrics", "--store", "store")[1].split("\n")
counted = sum(int(it.split()[-1]) for it in lines if it.startswith("traces_span_metrics_calls_total"))
verdict(doubled or counted != 20, f"{doubled} of 20 traces have their span twice; the span metrics count {counted}")
