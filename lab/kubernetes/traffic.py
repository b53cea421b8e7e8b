"""Senders and a backend that record what went into a release of the chart and what came out, and the judge of that record."""

import gzip
import json
import random
import re
import ssl
import threading
import time
import urllib.request
from collections import Counter
from dataclasses import dataclass
from http.client import HTTPException
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

NODE_IP = "10.79.0.1"
SENDERS = 4
TRACES_IN_A_BATCH = 25
BATCH_INTERVAL_SECONDS = 0.25
SPANS_IN_A_TRACE = 3
# Every span's ID starts with these bytes, so the backend finds the IDs without decoding protobuf.
SPAN_ID_PREFIX = b"\xe7\x9c"
RULE = "outcome=declined"


@dataclass
class Trace:
    span_ids: list[str]
    has_error: bool
    is_declined: bool  # It is an error only by RULE.
    acknowledged_at: float = 0

    @property
    def is_owed(self) -> bool:
        return self.has_error or self.is_declined


def span_of(trace_id: str, trace: Trace, depth: int, now: int) -> dict[str, object]:
    is_leaf = depth == SPANS_IN_A_TRACE - 1
    return {
        "traceId": trace_id,
        "spanId": trace.span_ids[depth],
        "parentSpanId": trace.span_ids[depth - 1] if depth else "",
        "name": f"step {depth}",
        "kind": 1,
        "startTimeUnixNano": str(now - (10 - depth) * 10**6),
        "endTimeUnixNano": str(now - depth * 10**6),
        "status": {"code": 2 if is_leaf and trace.has_error else 0},
        "attributes": [{"key": "outcome", "value": {"stringValue": "declined" if is_leaf and trace.is_declined else "paid"}}],
    }


class Senders:
    """Sends each span of a trace in a request and a connection of its own, and retries until it is acknowledged."""

    def __init__(self, url: str, token: str, authority_pem: str) -> None:
        self.url, self.token, self.tls = url, token, ssl.create_default_context(cadata=authority_pem)
        self.traces: dict[str, Trace] = {}
        self.retries = 0
        self.sends_declined = False
        self.is_over = threading.Event()
        self.threads = [threading.Thread(target=self.keep_sending, daemon=True) for _ in range(SENDERS)]
        for thread in self.threads:
            thread.start()

    def stop(self) -> None:
        self.is_over.set()
        for thread in self.threads:
            thread.join(120)
            assert not thread.is_alive(), "a request is never acknowledged"

    def new_trace(self) -> Trace:
        span_ids = [(SPAN_ID_PREFIX + random.randbytes(6)).hex() for _ in range(SPANS_IN_A_TRACE)]
        draw = random.random()
        return Trace(span_ids, has_error=draw < 0.2, is_declined=self.sends_declined and draw > 0.9)

    def keep_sending(self) -> None:
        while not self.is_over.wait(BATCH_INTERVAL_SECONDS):
            batch, now = {random.randbytes(16).hex(): self.new_trace() for _ in range(TRACES_IN_A_BATCH)}, time.time_ns()
            for depth in reversed(range(SPANS_IN_A_TRACE)):
                self.send([span_of(trace_id, trace, depth, now) for trace_id, trace in batch.items()])
            for trace in batch.values():
                trace.acknowledged_at = time.monotonic()
            self.traces.update(batch)

    def send(self, spans: list[dict[str, object]]) -> None:
        resource = {"attributes": [{"key": "service.name", "value": {"stringValue": "shop"}}]}
        body = json.dumps({"resourceSpans": [{"resource": resource, "scopeSpans": [{"spans": spans}]}]}).encode()
        request = urllib.request.Request(self.url, body, {"Content-Type": "application/json", "Authorization": f"Bearer {self.token}"})
        while True:
            try:
                urllib.request.urlopen(request, timeout=5, context=self.tls).close()
                return
            except (OSError, HTTPException):
                self.retries += 1
                time.sleep(1)


class Backend:
    """Takes OTLP over HTTP from an exporter, and notes when each span first came."""

    def __init__(self) -> None:
        arrivals: dict[str, float] = {}
        self.repeats, backend = 0, self

        class Handler(BaseHTTPRequestHandler):
            def do_POST(self) -> None:
                body = self.rfile.read(int(self.headers["Content-Length"]))
                body = gzip.decompress(body) if self.headers["Content-Encoding"] == "gzip" else body
                # A span's own ID is its field 2, of 8 bytes.
                for span_id in re.findall(b"\x12\x08(" + SPAN_ID_PREFIX + b".{6})", body, re.DOTALL):
                    backend.repeats += span_id.hex() in arrivals
                    arrivals.setdefault(span_id.hex(), time.monotonic())
                self.send_response(200)
                self.send_header("Content-Type", "application/x-protobuf")
                self.end_headers()

            def log_message(self, *_: object) -> None:
                pass

        server = ThreadingHTTPServer((NODE_IP, 0), Handler)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        self.arrivals, self.url = arrivals, f"http://{NODE_IP}:{server.server_port}"

    def wait_of(self, trace: Trace) -> float | None:
        """The seconds from the trace's last acknowledgement until it was whole here."""
        if all(span_id in self.arrivals for span_id in trace.span_ids):
            return max(self.arrivals[span_id] for span_id in trace.span_ids) - trace.acknowledged_at
        return None


def judge(traces: dict[str, Trace], printed: str) -> None:
    """Demands that `etg cat --format otlp-json` has printed each failing trace once and whole, and no other."""
    found: Counter[tuple[str, ...]] = Counter()
    for line in printed.splitlines():
        spans = [span for resource in json.loads(line)["resourceSpans"] for scope in resource["scopeSpans"] for span in scope["spans"]]
        found[(spans[0]["traceId"], *(span["spanId"] for span in spans))] += 1
    owed = Counter((trace_id, *trace.span_ids) for trace_id, trace in traces.items() if trace.is_owed)
    assert owed, "no failing trace was sent"
    assert found == owed, f"of {len(owed)} traces, {(owed - found).total()} are not there whole, and {(found - owed).total()} are wrong"
