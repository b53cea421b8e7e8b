"""Traces that turn slow (case=slow) or fail (case=error) after a reach count nearly twice by their `th`.

A tenth has left by then with a weight of 10. The others follow with a weight of 1. The control's spans come at once.
With demand=metrics, the span metrics must count each later span once all the same.
"""

import subprocess
import time

from harness import ETG, SERVER, new_trace, option, request, span, until, verdict
from sampling import CONTROL, send, settle, start, weight

FAILS = option("case", "slow") == "error"
BY_METRICS = option("demand", "weights") == "metrics"
up, backend = start("--keep-percent", "10", *(["--span-metrics"] if BY_METRICS else []), *([] if FAILS else ["--keep-slower-than", "2s"]))
traces = [new_trace() for _ in range(5_000)]
send(up.port, request([span(it, 1, kind=SERVER) for it in traces]))
time.sleep(0 if CONTROL else 12)
send(up.port, request([span(it, 2, 1, name="mail", seconds=3, error=FAILS) for it in traces], "mailer"))
settle(up, backend)


def counted():
    lines = subprocess.run([ETG, "metrics", "--store", up.store], capture_output=True, text=True).stdout.splitlines()
    return sum(int(it.split()[-1]) for it in lines if it.startswith("traces_span_metrics_calls_total") and '"mailer"' in it)


if BY_METRICS:
    until(lambda: time.sleep(1) or counted() >= 5_000, 30)
    verdict(counted() != 5_000, f"5000 later spans count as {counted()}")
estimate = backend.estimate(traces)
later = round(sum(weight(it.state) for id in traces for it in backend.spans.get(id, []) if it.name == "mail"))
verdict(abs(estimate / 5_000 - 1) > 0.2, f"5000 traces count as {estimate}, and their 5000 later spans as {later}")
