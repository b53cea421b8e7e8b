"""The Python SDK, with its defaults, sends 800 spans a second through the shipped nginx.conf, with `--sender-retry 3s`.
One of two receivers is paused for 40 s. Every failing trace must come out whole. Control: none is paused."""

import signal
import time

from balancers import Rig
from cluster import names
from harness import now, option, sleep_until, verdict
from opentelemetry.exporter.otlp.proto.http.trace_exporter import OTLPSpanExporter
from opentelemetry.sdk.trace import TracerProvider
from opentelemetry.sdk.trace.export import BatchSpanProcessor
from opentelemetry.trace import StatusCode, set_span_in_context

SPANS, RATE = 20, option("rate", 800)


class BareRig(Rig):
    def produce(self):
        """The SDK is the only sender."""


rig = BareRig("nginx", ())
provider = TracerProvider()
provider.add_span_processor(BatchSpanProcessor(OTLPSpanExporter(f"http://{rig.lb.ip}:4317/v1/traces")))
tracer, paused, began, failing = provider.get_tracer("shop"), rig.cluster.receivers[0], now(), []
per_second = RATE // SPANS
for number in range(60 * per_second):
    sleep_until(began + number / per_second)
    if number == 10 * per_second and not option("control", 0):
        paused.signal(signal.SIGSTOP)
    if number == 50 * per_second:
        paused.signal(signal.SIGCONT)
    root = tracer.start_span("root")
    for _ in range(SPANS - 1):
        tracer.start_span("child", set_span_in_context(root)).end()
    root.set_status(StatusCode.ERROR)
    root.end()
    failing.append(f"{root.get_span_context().trace_id:032x}")
provider.shutdown()
time.sleep(25 if all(it in rig.seen for it in failing[:-500]) else 80)
output, marks = names(rig.cluster)
missing = [it for it in failing if it not in output]
partial = [it for it in failing if 0 < len(output.get(it, [])) < SPANS]
verdict(
    bool(missing or partial),
    f"of {len(failing)} failing traces, {len(missing)} are in no output and {len(partial)} are partial, "
    f"{sum(it not in marks for it in partial)} of those without a mark",
)
