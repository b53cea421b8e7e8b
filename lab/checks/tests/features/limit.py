"""Two tenants flood an export limit of 300 spans a second while nodes fail. Production needs a tenth of it, and must lose nothing.

Each trace that passes the limit must be whole at the backend.
"""

import time
from collections import defaultdict

from connectors.common import CONTROL, Backend, export_otlp
from faults import Cluster
from fleet import Queue
from harness import INTERNAL, SERVER, background, free_port, now, option, request, say, span, until
from record import Record, Span

TRACES_A_TICK = {"production": 1, "staging": 15, "preview": 8}


def send() -> None:
    while time.sleep(0.1) or now() < end:
        for tenant, count in TRACES_A_TICK.items():
            spans = []
            for trace in [record.new_trace() for _ in range(count)]:
                traces[tenant].add(trace.id)
                for it in [Span(trace, is_error=True), Span(trace), Span(trace)]:
                    parent, kind = (None, SERVER) if it.is_error else (bytes.fromhex(trace.spans[0].id), INTERNAL)
                    start = (it.start_micros + 0.5) / 1e6
                    spans.append(span(bytes.fromhex(trace.id), bytes.fromhex(it.id), parent, it.name, kind, it.is_error, start=start))
            sender(request(spans, resource={"deployment.environment.name": tenant}))


def exported() -> dict[str, set[str]]:
    spans = defaultdict[str, set[str]](set)
    for _, it in list(backend.spans[""]):
        spans[it.trace_id.hex()].add(it.span_id.hex())
    return spans


port, record, backend, traces = free_port(), Record(), Backend(), defaultdict[str, set[str]](set)
cluster = Cluster("--listen-otlp", f"127.0.0.1:{port}", "--collectors", 2, "--assemblers", 2, "--export-limit", 300)
export_otlp(backend.url)
record.follow()
sender, end = Queue(lambda: [f"127.0.0.1:{port}"]), now() + option("seconds", 80)
sending = background(send)
CONTROL or cluster.chaos(end - 10, ["collector", "assembler", "assembler", "receiver"])
sending.join()
sender.bodies.join()
record.await_output(90)
until(lambda: time.sleep(1) or traces["production"] <= exported().keys(), 30)
time.sleep(5)
record.judge_store()
at_backend = exported()
say("exported:", {tenant: f"{len(ids & at_backend.keys())} of {len(ids)}" for tenant, ids in traces.items()})
for trace_id in traces["production"] - at_backend.keys():
    record.note("of production and not exported", trace_id)
for trace_id, spans in at_backend.items():
    if len(spans) != 3:
        record.note("incomplete at the backend", trace_id)
record.conclude()
