"""A backend that speaks OTLP over HTTP, and requests in JSON, for the scripts in this folder."""

import http.server
import json
import os
import time

from harness import INTERNAL, background
from opentelemetry.proto.collector.trace.v1.trace_service_pb2 import ExportTraceServiceRequest


def spans_of(body):
    return [
        it for resource in ExportTraceServiceRequest.FromString(body).resource_spans for scope in resource.scope_spans for it in scope.spans
    ]


def serve(port, answer):
    """`answer` takes the body of a request, and gives the content type, which may be None, and the body of a reply with the status 200."""

    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version, log_message = "HTTP/1.1", lambda *_: None

        def do_POST(self):
            kind, body = answer(self.rfile.read(int(self.headers["Content-Length"])))
            self.send_response(200)
            kind and self.send_header("Content-Type", kind)
            self.send_header("Content-Length", len(body))
            self.end_headers()
            self.wfile.write(body)

    server = http.server.ThreadingHTTPServer(("127.0.0.1", port), Handler)
    server.handle_error = lambda *_: None
    background(server.serve_forever)


def collect(port):
    """The list of the spans that arrive at this port."""
    spans = []
    serve(port, lambda body: spans.extend(spans_of(body)) or ("application/x-protobuf", b""))
    return spans


def value(it):
    if isinstance(it, list):
        return {"arrayValue": {"values": list(map(value, it))}}
    if isinstance(it, dict):
        return {"kvlistValue": {"values": pairs(it)}}
    return {{bool: "boolValue", int: "intValue", float: "doubleValue", str: "stringValue"}[type(it)]: it}


def pairs(tags):
    return [{"key": key, "value": value(it)} for key, it in tags.items()]


def as_json(traces):
    """Each trace is a list of spans, of which the first is the root. A span is a map, perhaps with `name`, `tags`, `resource`, `event`,
    `error` and `ms`.
    The ID of a trace is its number, from 1."""
    start, resources = time.time_ns() - 3 * 10**9, []
    for number, spans in enumerate(traces, 1):
        for place, it in enumerate(spans, 1):
            one = {
                "traceId": f"{number:032x}",
                "spanId": f"{place:016x}",
                "parentSpanId": f"{1:016x}" if place > 1 else "",
                "kind": INTERNAL,
                "name": it.get("name", "work"),
                "startTimeUnixNano": str(start),
                "endTimeUnixNano": str(start + it.get("ms", 10) * 10**6),
                "attributes": pairs(it.get("tags", {})),
                "status": {"code": 2, "message": it["error"]} if "error" in it else {},
                "events": [{"name": "event", "attributes": pairs(it["event"])}] if "event" in it else [],
            }
            resources.append(
                {"resource": {"attributes": pairs({"service.name": "shop", **it.get("resource", {})})}, "scopeSpans": [{"spans": [one]}]}
            )
    return json.dumps({"resourceSpans": resources}).encode()


JSON = {"Content-Type": "application/json"}
os.environ["OTEL_EXPORTER_OTLP_PROTOCOL"] = "http/protobuf"
