"""flaky.py FILE: a proxy before the bucket. FILE holds the share of requests that fail before or after their effect, lose their reply or
land late, and then the seconds that every request takes."""

import http.client
import http.server
import random
import sys
import time
from pathlib import Path


class Proxy(http.server.BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm, log_message = "HTTP/1.1", True, lambda *_: None

    def forward(self, body):
        connection = http.client.HTTPConnection("127.0.0.1", 7071, timeout=30)
        connection.request(self.command, self.path, body, dict(self.headers))
        reply = connection.getresponse()
        return reply, reply.read()

    def serve(self):
        body = self.rfile.read(length := int(self.headers.get("Content-Length", 0)))
        try:
            share, latency, *_ = map(float, (Path(sys.argv[1]).read_text() + " 0").split())
        except (OSError, ValueError):
            share = latency = 0
        time.sleep(latency)
        fault = random.choice(["before", "after", "lost", "late", "slow", "slow reply"]) if random.random() < share else None
        self.close_connection = fault in ("lost", "late") or len(body) < length
        if len(body) < length:
            return
        if fault == "late":
            self.connection.shutdown(2)
        time.sleep(random.uniform(0.5, 12) if fault in ("late", "slow") else 0)
        reply, data = (None, b"") if fault == "before" else self.forward(body)
        time.sleep(random.uniform(0.5, 12) if fault == "slow reply" else 0)
        if self.close_connection:
            return
        if fault in ("before", "after"):
            return self.wfile.write(b"HTTP/1.1 %d Failed\r\nContent-Length: 0\r\n\r\n" % random.choice([500, 503]))
        headers = [
            (k, v)
            for k, v in reply.getheaders()
            if k.lower() not in ("transfer-encoding", "connection") and (self.command == "HEAD" or k.lower() != "content-length")
        ]
        headers += [("Content-Length", len(data))] * (self.command != "HEAD")
        self.wfile.write(
            f"HTTP/1.1 {reply.status} {reply.reason}\r\n{''.join(f'{k}: {v}' + chr(13) + chr(10) for k, v in headers)}\r\n".encode() + data
        )

    do_GET = do_PUT = do_POST = do_DELETE = do_HEAD = serve


http.server.ThreadingHTTPServer.request_queue_size, http.server.ThreadingHTTPServer.handle_error = 512, lambda *_: None
http.server.ThreadingHTTPServer(("0.0.0.0", 7070), Proxy).serve_forever()
