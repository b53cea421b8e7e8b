"""A gRPC backend accepts every span, and compresses its replies. With `where=call` it does so call by call, and adds a warning to each."""

import os
import time
from concurrent.futures import ThreadPoolExecutor

import grpc
from backend import spans_of
from harness import Sender, Up, field, give_up, new_trace, option, request, span, until, verdict

is_by_call, got = option("where", "server") == "call", []
compression = None if option("control", 0) else grpc.Compression.Gzip


def export(body, context):
    got.extend(spans_of(body))
    is_by_call and compression and context.set_compression(compression)
    return field(1, field(2, "an attribute is deprecated; " * 20)) if is_by_call else b""


server = grpc.server(ThreadPoolExecutor(2), compression=None if is_by_call else compression)
service = "opentelemetry.proto.collector.trace.v1.TraceService"
server.add_generic_rpc_handlers([grpc.method_handlers_generic_handler(service, {"Export": grpc.unary_unary_rpc_method_handler(export)})])
server.add_insecure_port("127.0.0.1:7317")
server.start()
del os.environ["OTEL_EXPORTER_OTLP_PROTOCOL"]
up = Up(4318, "--forward-to", "http://127.0.0.1:7317")
Sender(up.port).post(request([span(new_trace(), error=True)])) == 200 or give_up("the span is refused")
until(lambda: got, 40) or give_up("nothing is exported")
time.sleep(10)
up.process.poll() is None or verdict(True, "etg up has exited:" + up.problems(2))
trouble = " ".join(up.problems(2).split())[-140:]
verdict(len(got) > 2, f"the backend has accepted the one trace {len(got)} times. {trouble}")
