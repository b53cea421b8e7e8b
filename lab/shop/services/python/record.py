"""The shop's own record of its spans, which does not pass through any exporter.

Importing this module adds a span processor to the SDK that `opentelemetry-instrument` has set up.
Every process of the shop appends to the same file. A line is one unbuffered write, so lines never
mix and a crash loses none. `src/record.rs` reads the file.
"""

import json
import os
import time

from opentelemetry import trace
from opentelemetry.sdk.trace import SpanProcessor

_FILE = os.open(os.environ["SHOP_RECORD"], os.O_WRONLY | os.O_APPEND | os.O_CREAT, 0o644)


def _append(event, span, **fields):
    context = span.get_span_context()
    ids = {"trace": f"{context.trace_id:032x}", "span": f"{context.span_id:016x}"}
    line = {"event": event, "time_ms": time.time_ns() // 1_000_000, "pid": os.getpid(), **ids, **fields}
    os.write(_FILE, (json.dumps(line) + "\n").encode())


def name_trace(kind):
    """Records which kind of request the current trace belongs to."""
    _append("named", trace.get_current_span(), kind=kind)


class _Recorder(SpanProcessor):
    def on_start(self, span, parent_context=None):
        _append("started", span)
        if span.kind is trace.SpanKind.PRODUCER:
            _append("job-queued", span)
        elif span.kind is trace.SpanKind.CONSUMER:
            _append("job-taken", span)

    def on_end(self, span):
        _append("ended", span, error=span.status.status_code is trace.StatusCode.ERROR)


trace.get_tracer_provider().add_span_processor(_Recorder())
