"""What the scripts in this folder share."""

import atexit
import http.server
import json
import os
import shutil
import subprocess
import urllib.request
from pathlib import Path

from harness import CACHE, SCRATCH, background, give_up, option

IS_CONTROL = option("control", 0) == 1
CHART = Path(option("chart", str(Path(__file__).resolve().parents[4] / "deploy/chart"))).resolve()
os.chdir(SCRATCH)  # `etg up` writes into the current folder


def program(name):
    found = shutil.which(name, path=f"{CACHE}/outside/bin:{CACHE}")
    return found or give_up(f"{name} is missing")


def start(name, *words, env=None):
    """Starts a program, with its output in SCRATCH/NAME.log."""
    if env is None:
        env = {}
    process = subprocess.Popen(
        [str(it) for it in words], stdout=open(SCRATCH / f"{name}.log", "ab"), stderr=subprocess.STDOUT, env={**os.environ, **env}
    )
    atexit.register(process.kill)
    return process


def fetch(url):
    with urllib.request.urlopen(url, timeout=10) as reply:
        return json.load(reply)


def serve(port, answer):
    """Answers each request with `answer(request, body)`, which gives a status, headers and a body."""

    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

        def any(self):
            length = int(self.headers.get("Content-Length", 0))
            body = self.rfile.read(length)
            if len(body) < length:
                self.close_connection = True
                return
            status, headers, reply = answer(self, body)
            self.send_response(status)
            for name, value in {"Content-Length": len(reply), **headers}.items():
                self.send_header(name, str(value))
            self.end_headers()
            self.wfile.write(b"" if self.command == "HEAD" else reply)

        do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = any

        def log_message(*_):
            return None

    class Server(http.server.ThreadingHTTPServer):
        request_queue_size = 512

        def handle_error(*_):
            return None

    background(Server(("127.0.0.1", port), Handler).serve_forever)


def spans_in(body):
    from opentelemetry.proto.collector.trace.v1.trace_service_pb2 import ExportTraceServiceRequest

    resources = ExportTraceServiceRequest.FromString(body).resource_spans
    return [span for resource in resources for scope in resource.scope_spans for span in scope.spans]


def backend(port):
    """An OTLP backend over HTTP. Returns the list to which it adds the spans that it gets."""
    spans = []
    serve(port, lambda _, body: (spans.extend(spans_in(body)), (200, {"Content-Type": "application/x-protobuf"}, b""))[1])
    return spans
