#!/usr/bin/env python3
"""A backend always refuses 300 traces that are output together with ten good ones, and accepts the rest (bug 90). The good ones must arrive within 10 s of their output."""
import http.server, random
from common import *

bad, good, arrived = [b"\xba\xdb\xad\xba\xdb\xad" + os.urandom(10) for _ in range(300)], [new_trace() for _ in range(10)], {}


class Backend(http.server.BaseHTTPRequestHandler):
    log_message = lambda *_: None

    def do_POST(self):
        body = self.rfile.read(int(self.headers["Content-Length"]))
        is_bad = bad[0][:6] in body
        is_bad or [arrived.setdefault(it, now()) for it in good if it in body]
        self.send_response(option("status", 503) if is_bad else 200), self.send_header("Content-Length", "0"), self.end_headers()


server, stream = http.server.HTTPServer(("127.0.0.1", 0), Backend), files(1)[0]
background(server.serve_forever)
up("--follow", "--reach-time", "1s", "--collectors", 1)
start(ETG, "export", "otlp", "--store", STORE, "--to", f"http://127.0.0.1:{server.server_port}", "--protocol", "http")
background(lambda: [(stream.write(line(new_trace().hex(), error=True)), time.sleep(0.2)) for _ in range(1000)])
time.sleep(5)
stream.write(b"".join(line(it.hex(), error=True) for it in random.sample(bad + good, 310)))
until(lambda: {it.hex() for it in good} <= output()[0].keys(), 60) or finish(2, "the store lacks traces")
began = now()
until(lambda: len(arrived) == 10, 120)
finish(len(arrived) < 10 or now() - began > 10, f"{len(arrived)} of 10 good traces arrived within {now() - began:.1f} s")
