"""A backend answers an export over HTTP with 200 and JSON. The exporter must not report success for spans that were not taken.

case=partial  an OTLP response in JSON, which rejects every span. The control has it in protobuf
case=foreign  a server that knows no OTLP, and has a status in JSON for any path. The control has a web page
"""

import json
import subprocess

from harness import SERVER, Sender, Up, field, give_up, new_trace, option, request, say, span, until, varint, verdict
from outside import IS_CONTROL, serve, spans_in

TRACES, case = 20, option("case", "partial")


def answer(_, body):
    count = len(spans_in(body))
    if case == "foreign":
        return (
            (200, {"Content-Type": "text/html"}, b"<p>up</p>")
            if IS_CONTROL
            else (200, {"Content-Type": "application/json"}, b'{"status":"Server available","uptime":"5m"}')
        )
    if IS_CONTROL:
        return 200, {"Content-Type": "application/x-protobuf"}, field(1, b"\x08" + varint(count) + field(2, "cannot index"))
    rejection = {"partial_success": {"rejected_spans": count, "error_message": "cannot index"}}
    if option("spelling", "snake") == "camel":
        rejection = {"partialSuccess": {"rejectedSpans": str(count), "errorMessage": "cannot index"}}
    return 200, {"Content-Type": "application/json"}, json.dumps(rejection).encode()


serve(6001, answer)
up = Up(4317)
assert Sender(4317).deliver(request([span(new_trace(), kind=SERVER, error=True) for _ in range(TRACES)]))
until(lambda: len(up.output()[0]) == TRACES, 60) or give_up("the traces did not come out", up.problems())
up.process.terminate()
up.process.wait(60)
code, _, errors = up.etg("up", "--request-log", "--stop-at-end")
code == 0 or give_up("the store was not finished:", errors)
try:
    code, _, errors = up.etg("export", "otlp", "--protocol", "http", "--to", "http://127.0.0.1:6001", timeout=60)
except subprocess.TimeoutExpired:
    verdict(False, "the exporter keeps trying")
say(errors.strip())
verdict(code == 0, f"the backend took none of {TRACES} traces, and the exporter exits with {code}")
