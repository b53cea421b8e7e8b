"""The exporter speaks gRPC, its default, to a port that has only HTTP/1.1. It must exit with 1. With control=1 it speaks HTTP, and is
answered 404."""

from common import CONTROL, STORE, Backend, logged, start, up_with_otlp
from harness import ETG, new_trace, request, span, until, verdict

(cluster, sender), backend = up_with_otlp("--reach-time", "1s"), Backend(lambda *_: (404, b"", {}))
sender.deliver(request([span(new_trace(), error=True)]))
exporter = start(ETG, "export", "otlp", "--store", STORE, "--to", backend.url, *["--protocol", "http"] * CONTROL, log="exporter")
until(lambda: exporter.poll() is not None, 45)
verdict(exporter.poll() != 1, f"the exporter's exit code is {exporter.poll()}: {logged('exporter', count=1)[-120:]}")
