"""A failing trace is output and forwarded. A burst of other failures pushes it out of the store. Then a span of it comes that was stuck
in a sender's queue.

The lookback is 20 s and the store has 10 MB, so that it is quick. The control has no burst."""

import gzip
import os
import random
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from harness import SERVER, Canary, Sender, Up, background, give_up, new_trace, now, request, sleep_until, span, until, verdict
from load import CONTROL

got = set()


class Backend(BaseHTTPRequestHandler):
    protocol_version, log_message = "HTTP/1.1", lambda *_: None

    def do_POST(self):
        body = self.rfile.read(int(self.headers["Content-Length"]))
        body = gzip.decompress(body) if self.headers.get("Content-Encoding") == "gzip" else body
        got.update(it for it in (b"the first span", b"the delayed span") if it in body)
        self.wfile.write(b"HTTP/1.1 200 OK\r\nContent-Type: application/x-protobuf\r\nContent-Length: 0\r\n\r\n")


background(ThreadingHTTPServer(("127.0.0.1", 4500), Backend).serve_forever)
os.environ["OTEL_EXPORTER_OTLP_PROTOCOL"] = "http/protobuf"
up = Up(4400, "--lookback", "20s", "--retain-size", "10MB", "--log-size", "1GB", "--forward-to", "http://127.0.0.1:4500")
canary, sender, trace = Canary(up), Sender(4400), new_trace()
sender.deliver(request([span(trace, 1, None, "the first span", SERVER, True)]))
delayed = request([span(trace, 2, 1, "the delayed span")], "stock")
sleep_until(12)
while now() < 30 and not CONTROL:
    (
        sender.deliver(
            request([span(new_trace(), 1, None, "get", SERVER, True, {"text": random.randbytes(1000).hex()}) for _ in range(200)])
        ),
        time.sleep(0.2),
    )
sleep_until(70)
sender.deliver(delayed) or give_up("refused")
until(lambda: len(got) == 2, 30)
b"the first span" in got or give_up("nothing was forwarded")
verdict(len(got) < 2, f"the backend has {sorted(got)}; late records: {up.output('--late')[0]}; {up.status()}")
