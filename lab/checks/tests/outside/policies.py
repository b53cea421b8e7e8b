"""Gives one policy and the same spans to a Collector and to etg, and compares the traces that each sends on. `case=` picks the policy."""

import os
import subprocess
import time

import yaml
from harness import ETG, SCRATCH, SERVER, Sender, Up, field, give_up, listens, new_trace, option, request, say, span, until, verdict
from outside import IS_CONTROL, backend, program, start


def text(it):
    return field(1, it)


def array(*items):
    return field(5, b"".join(field(1, text(it)) for it in items))


def ottl(condition):
    return {"type": "ottl_condition", "ottl_condition": {"error_mode": "ignore", "span": [condition]}}


def regex(key, pattern):
    return {"type": "string_attribute", "string_attribute": {"key": key, "values": [pattern], "enabled_regex_matching": True}}


HEADER, UUID = "http.request.header.x-debug", "123e4567-e89b-12d3-a456-426614174000"
# The policy, the attribute's key, and its values. Each is given with and without the trigger.
CASES = {
    "array": [(ottl(f'IsMatch(span.attributes["{HEADER}"], "yes")'), HEADER, [shape("yes"), shape("no")]) for shape in (array, text)],
    "angle": [
        (regex("code.function", it), "code.function", [text("Handler<Order>.run"), text("Other.run")])
        for it in (r"Handler\<Order\>", "Handler<Order>")
    ],
    "ascii": [(regex("user.name", it), "user.name", [text("Müller"), text("山田"), text("miller")]) for it in (r"\W", "[^0-9A-Za-z_]")],
    "counted": [
        (regex("url.path", it), "url.path", [text(f"/orders/{UUID}"), text("/orders")])
        for it in (r"^/orders/[\w-]{36}$", "^/orders/[0-9a-f-]{36}$")
    ],
    "dash": [(regex("url.path", it), "url.path", [text("/files/a-b.txt"), text("/")]) for it in (r"^/files/[\w-.]+$", r"^/files/[\w.-]+$")],
}
policy, key, values = CASES[option("case", "array")][IS_CONTROL]
config = SCRATCH / "otelcol.yaml"
config.write_text(
    yaml.safe_dump(
        {
            "receivers": {"otlp": {"protocols": {"http": {"endpoint": "127.0.0.1:5318"}}}},
            "processors": {"tail_sampling": {"decision_wait": "1s", "policies": [{"name": "wanted", **policy}]}},
            "exporters": {"otlp_http": {"endpoint": "http://127.0.0.1:6000", "compression": "none"}},
            "service": {
                "telemetry": {"metrics": {"level": "none"}},
                "pipelines": {"traces": {"receivers": ["otlp"], "processors": ["tail_sampling"], "exporters": ["otlp_http"]}},
            },
        }
    )
)
of_collector, of_etg = backend(6000), backend(6001)
start("collector", program("sampling-otelcol"), "--config", config)
until(lambda: listens(5318), 30) or give_up("the Collector did not start:", (SCRATCH / "collector.log").read_text()[-500:])
bodies = [
    request([span(new_trace(), name=f"value {place}", kind=SERVER, extra=field(9, field(1, key) + field(2, value)))])
    for place, value in enumerate(values)
    for _ in range(10)
]
assert all(Sender(5318).post(it) == 200 for it in bodies)
until(lambda: of_collector, 20) or give_up("the Collector kept nothing")
time.sleep(2)

checked = subprocess.run([ETG, "policies", config], capture_output=True, text=True)
say((checked.stdout + checked.stderr).strip())
if checked.returncode:
    verdict(True, f"the Collector keeps {len(of_collector)} of {len(bodies)} traces, and etg refuses the file")
os.environ["OTEL_EXPORTER_OTLP_PROTOCOL"] = "http/protobuf"
up = Up(4317, "--policies", config, "--forward-to", "http://127.0.0.1:6001")
assert all(Sender(4317).post(it) == 200 for it in bodies)
time.sleep(2)
last = new_trace()
assert Sender(4317).post(request([span(last, kind=SERVER, error=True)])) == 200
until(lambda: any(it.trace_id == last for it in of_etg), 60) or give_up("nothing was forwarded", up.problems())
time.sleep(3)
theirs, ours = ({it.trace_id for it in spans} - {last} for spans in (of_collector, of_etg))
verdict(theirs != ours, f"of {len(bodies)} traces the Collector keeps {len(theirs)}, and etg {len(ours)}")
