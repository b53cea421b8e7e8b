"""100 spans are sent, and then sent again in two batches. The span metrics must count each once. The control repeats the same batch."""

import time

from common import CONTROL, etg, up_with_otlp
from harness import give_up, new_trace, request, span, until, verdict


def counted(service):
    lines = etg("metrics")[1].splitlines()
    return sum(int(it.split()[-1]) for it in lines if it.startswith("traces_span_metrics_calls_total") and f'"{service}"' in it)


_, sender = up_with_otlp("--span-metrics")
spans = [span(new_trace(), 1) for _ in range(100)]
for batch in [spans, spans] if CONTROL else [spans, spans[:50], spans[50:]]:
    sender.deliver(request(batch))
sender.deliver(request([span(new_trace(), 1)], "last"))
until(lambda: time.sleep(1) or counted("last"), 90) or give_up("the last span was not counted")
verdict(counted("shop") != 100, f"100 spans count as {counted('shop')}")
