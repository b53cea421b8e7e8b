"""A healthy exporter runs with --name. A copy is started with a mistyped token, and the backend refuses it with 401. The export must
go on, as with 57fcce70.
In the control the copy has the right token."""

import time

from common import CONTROL, Backend, export_otlp, logged, up_with_otlp
from harness import new_trace, request, say, span, until, verdict

backend = Backend(lambda handler, _: None if handler.headers["token"] == "good" else (401, b"", {}))
cluster, sender = up_with_otlp("--reach-time", "1s")


def run(token, log):
    return export_otlp(backend.url, "--name", "backend", log=log, env={"OTEL_EXPORTER_OTLP_HEADERS": f"token={token}"})


exporters, sent = [run("good", "first")], set()
for turn in range(50):
    turn == 12 and exporters.append(run("good" if CONTROL else "god", "second"))
    sender.deliver(request([span(it := new_trace(), error=True)])) and sent.add(it.hex())
    time.sleep(0.4)
until(lambda: sent <= backend.ids(), 20)
say(logged("first"), logged("second"))
verdict(bool(sent - backend.ids()), f"{len(sent - backend.ids())} of 50 traces are not sent; exit codes {[it.poll() for it in exporters]}")
