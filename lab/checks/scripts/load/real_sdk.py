#!/usr/bin/env python3
"""Four processes with OpenTelemetry's Python SDK and its defaults send to `etg up`, two over gRPC and two over HTTP. Each trace passes through three of them.

fault=none, or fault=ROLE with `how` (kill or pause) and `seconds`, three times over. An SDK drops a batch after about 10 s, and says so to the script.
Every span that an SDK has delivered must be in its trace. A trace that lacks one that was dropped must be marked.
"""
import logging, multiprocessing, random, sys
from collections import Counter
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "streams"))
from common import *

FAULT, SECONDS, PORT = option("fault", "none"), option("seconds", 3.0), free_port()
inboxes, results, is_sending = [multiprocessing.Queue() for _ in range(4)], multiprocessing.Queue(), True


def service(number):
    from opentelemetry import propagate, trace
    from opentelemetry.exporter.otlp.proto.grpc.trace_exporter import OTLPSpanExporter as Grpc
    from opentelemetry.exporter.otlp.proto.http.trace_exporter import OTLPSpanExporter as Http
    from opentelemetry.sdk.trace import TracerProvider, export
    logging.disable()
    os.environ.update(OTEL_EXPORTER_OTLP_ENDPOINT=f"http://127.0.0.1:{PORT}", OTEL_SERVICE_NAME=f"service-{number}", NO_PROXY="*", no_proxy="*")

    class Watched(Http if number % 2 else Grpc):
        def export(self, spans):
            result = super().export(spans)
            results.put([(f"{it.context.trace_id:032x}", it.name, not it.status.is_ok, result == export.SpanExportResult.SUCCESS) for it in spans])
            return result
    provider = TracerProvider(shutdown_on_exit=False)
    provider.add_span_processor(export.BatchSpanProcessor(Watched()))
    tracer = provider.get_tracer("check")
    for depth, failing, headers in iter(inboxes[number].get, None):
        with tracer.start_as_current_span(f"serve-{depth}", propagate.extract(headers), trace.SpanKind.SERVER) as served:
            depth == failing and served.set_status(trace.StatusCode.ERROR)
            if depth < 2:
                with tracer.start_as_current_span(f"call-{depth}", kind=trace.SpanKind.CLIENT, attributes={"server.address": "next"}):
                    propagate.inject(headers := {})
                    random.choice(inboxes).put((depth + 1, failing, headers))
    time.sleep(25)
    results.put(None)


def users():
    while is_sending:
        random.choice(inboxes).put((0, random.randrange(9), {}))
        time.sleep(0.02)


def collect():
    for _ in services:
        for batch in iter(results.get, None):
            for id, name, is_error, is_delivered in batch:
                is_delivered and delivered.setdefault(id, set()).add(name)
                is_error and errors.setdefault(id, is_delivered)


services, delivered, errors = [multiprocessing.Process(target=service, args=(n,), daemon=True) for n in range(4)], {}, {}
[it.start() for it in services]
start(ETG, "up", "--listen-otlp", f"127.0.0.1:{PORT}", "--store", STORE, "--run-dir", HOME / "run", "--collectors", 2, "--assemblers", 2, "--no-restart")
until(lambda: listens(PORT) and (HOME / "run/nodes.json").exists(), 60) or finish(2, "the cluster did not start")
time.sleep(3)
collecting, _ = background(collect), background(users)
victims = [it for it in nodes() if it["role"] == FAULT]
for _ in range(3):
    time.sleep(random.uniform(12, 17))
    is_killed = option("how", "kill") == "kill"
    [os.kill(it["pid"], signal.SIGKILL if is_killed else signal.SIGSTOP) for it in victims]
    time.sleep(SECONDS)
    [it.update(pid=start(*it["argv"]).pid) if is_killed else os.kill(it["pid"], signal.SIGCONT) for it in victims]
time.sleep(10)
is_sending = False
time.sleep(2)
[it.put(None) for it in inboxes]
collecting.join(90)
wanted = {id for id, is_delivered in errors.items() if is_delivered}
len(wanted) > 100 or finish(2, "hardly any trace was delivered")
until(lambda: time.sleep(2) or wanted <= output()[0].keys(), 200)

traces, warnings = output()
wrong = Counter({"missing": len(wanted - traces.keys()), "healthy": len(traces.keys() - errors.keys())})
for id, outputs in traces.items():
    wrong["doubled"] += len(outputs) > 1 or len(set(outputs[0])) < len(outputs[0])
    wrong["without a delivered span"] += bool(delivered.get(id, set()) - set(outputs[0]))
    wrong["partial and unmarked"] += len(outputs[0]) < 5 and id not in warnings
    wrong["marked for nothing"] += FAULT != "receiver" and id in warnings
finish(bool(+wrong), f"of {len(wanted)} failing traces, {sum(len(it[0]) < 5 for it in traces.values())} of them partial and {warnings.count('incomplete')} marked: " +
       (", ".join(f"{count} {what}" for what, count in (+wrong).items()) or "all as promised"))
