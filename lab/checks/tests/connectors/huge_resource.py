"""One record has many failing traces under one large resource. The exporter must not repeat that for each trace.

It also checks that each span arrives with its own resource. The control's resource has 100 kB.
"""

import random
import struct
import time

import common
from common import CONTROL, HOME, Backend, Request, etg, export_otlp, spans_of
from harness import give_up, new_trace, now, option, peak_bytes, request, span, verdict

size, count, length = 100_000 if CONTROL else option("size", 3_200_000), option("traces", 500), option("spans", 1)
received, wrong = [], []


def inspect(body):
    received.append(len(body))
    for of in Request.FromString(body).resource_spans:
        service = of.resource.attributes[0].value.string_value
        wrong.extend(it.name for scope in of.scope_spans for it in scope.spans if it.name != service)
    return spans_of(body)


common.spans_of = inspect
(HOME / "streams").mkdir()
traces = [new_trace() for _ in range(count)]
with open(HOME / "streams/a.log", "wb") as file:
    large = [span(it, 2 + n, 1, name="large", error=True) for it in traces for n in range(length)]
    for body in (
        request(large, "large", {"blob": random.randbytes(size // 2).hex()}),
        request([span(it, 1, name="small") for it in traces], "small"),
    ):
        file.write(struct.pack(">I", len(body)) + body)
code, _, errors = etg(
    "up", "--run-dir", HOME / "run", "--streams", HOME / "streams", "--input", "otlp-proto", "--collectors", 1, "--assemblers", 1
)
code == 0 or give_up(errors)
backend, peak = Backend(), 0
exporter, began = export_otlp(backend.url), now()
while exporter.poll() is None and now() < began + 100:
    try:
        peak = peak_bytes(exporter.pid)
    except (OSError, IndexError):
        pass
    time.sleep(0.02)
given = (HOME / "streams/a.log").stat().st_size
verdict(
    sum(received) > 50 * given or bool(wrong) or len(backend.spans[""]) != count * (length + 1),
    f"{given / 1e6:.1f} MB of input became {sum(received) / 1e6:.1f} MB in {len(received)} requests and "
    f"{now() - began:.0f} s; {len(backend.spans[''])} spans, {len(wrong)} wrong; the peak was {peak >> 20} MiB",
)
