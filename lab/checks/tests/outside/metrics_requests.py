"""Sends span metrics to a Collector with its default limits. One service has long span names, as from SQL statements. In the control
they are short."""

import yaml
from harness import CLIENT, ETG, SCRATCH, SERVER, Sender, Up, give_up, listens, new_trace, request, say, span, until, verdict
from opentelemetry.proto.collector.metrics.v1.metrics_service_pb2 import ExportMetricsServiceRequest
from outside import IS_CONTROL, program, serve, start

NAMES, NAME_BYTES, services = 1000, 40 if IS_CONTROL else 2100, set()


def note(_, body):
    resources = ExportMetricsServiceRequest.FromString(body).resource_metrics
    services.update(pair.value.string_value for it in resources for pair in it.resource.attributes)
    return 200, {}, b""


serve(6000, note)
(SCRATCH / "otelcol.yaml").write_text(
    yaml.safe_dump(
        {
            "receivers": {"otlp": {"protocols": {"grpc": {"endpoint": "127.0.0.1:5317"}}}},
            "exporters": {"otlp_http": {"endpoint": "http://127.0.0.1:6000", "compression": "none"}},
            "service": {
                "telemetry": {"metrics": {"level": "none"}},
                "pipelines": {"metrics": {"receivers": ["otlp"], "exporters": ["otlp_http"]}},
            },
        }
    )
)
start("collector", program("sampling-otelcol"), "--config", SCRATCH / "otelcol.yaml")
up, sender = Up(4317, "--span-metrics"), Sender(4317)
assert sender.deliver(request([span(new_trace(), name="GET /", kind=SERVER)], "shop"))
for first in range(0, NAMES, 100):
    assert sender.deliver(
        request(
            [span(new_trace(), name=f"SELECT {it} ".ljust(NAME_BYTES, "x"), kind=CLIENT) for it in range(first, first + 100)], "billing"
        )
    )
until(lambda: up.etg("metrics")[1].count("_calls_total{") == NAMES + 1, 60) or give_up("the spans were not counted")
until(lambda: listens(5317), 30) or give_up("the Collector did not start")
start("metrics", ETG, "metrics", "--store", up.store, "--send-to", "http://127.0.0.1:5317", "--send-interval", "1s")
until(lambda: len(services) == 2, 20)
say((SCRATCH / "metrics.log").read_text().partition("\n")[0])
verdict(len(services) < 2, f"of 2 services, the Collector has got metrics of {len(services)}")
