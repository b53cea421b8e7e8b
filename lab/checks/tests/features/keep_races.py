"""`etg keep` confirms a request while one write to the bucket is on its way. The trace must be output all the same.

case=last_plan   the streams have ended, and the write is that of the last plan
case=bell        the write is the first try of an earlier request's ring, whose second try has long arrived
"""

import http.client
import http.server
import os
import queue
import subprocess
import threading
import time
from functools import partial

from connectors.common import CONTROL, HOME, STREAMS, start
from harness import ETG, background, give_up, option, request, say, span, until, verdict
from joined import STORE, start_bucket
from record import Record, Trace

CASE, PROXY = option("case", "last_plan"), 7072


class Proxy(http.server.BaseHTTPRequestHandler):
    """Holds each write whose path has the word `held_word`, until its event in `held` is set. A ring loses its connection meanwhile."""

    protocol_version, held_word, held = "HTTP/1.1", "", queue.Queue[threading.Event]()

    def serve(self) -> None:
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        if self.command == "PUT" and Proxy.held_word and Proxy.held_word in self.path:
            if CASE == "bell":
                Proxy.held_word = ""
                self.connection.shutdown(2)
            self.held.put(released := threading.Event())
            released.wait()
        connection = http.client.HTTPConnection("127.0.0.1", 7071)
        connection.request(self.command, self.path, body, dict(self.headers))
        reply = connection.getresponse()
        data, headers = reply.read(), {key.lower(): it for key, it in reply.getheaders() if key.lower() != "transfer-encoding"}
        lines = [f"{key}: {it}\r\n" for key, it in ({"content-length": len(data)} | headers).items()]
        self.wfile.write(f"HTTP/1.1 {reply.status} {reply.reason}\r\n{''.join(lines)}\r\n".encode() + data)

    do_GET = do_PUT = do_POST = do_DELETE = do_HEAD = serve


def keep(trace: Trace) -> bool:
    done = subprocess.run([ETG, "keep", "--store", STORE, trace.id, "--streams", STREAMS], capture_output=True, text=True)
    say(f"etg keep exits with {done.returncode}:", (done.stdout + done.stderr).strip()[:200])
    return done.returncode == 0


def is_kept(trace: Trace) -> bool:
    return trace.id in Record(STORE).read("sampled")


start_bucket()
background(http.server.ThreadingHTTPServer(("127.0.0.1", PROXY), Proxy).serve_forever)
os.environ["AWS_ENDPOINT"] = f"http://127.0.0.1:{PROXY}"
traces = [Trace() for _ in range(6)]
STREAMS.mkdir()
body = request([span(bytes.fromhex(it.id)) for it in traces])
(STREAMS / "a.log").write_bytes(len(body).to_bytes(4, "big") + body)
flags = ["--streams", STREAMS, "--input", "otlp-proto", "--follow", "--collectors", 1, "--assemblers", 1, "--run-dir", HOME / "run"]
up = start(ETG, "up", "--store", STORE, "--reach-time", "2s", "--lookback", "5m", *flags)
until((HOME / "run/nodes.json").exists, 60) or give_up("etg up did not start:", (HOME / "log").read_text()[-300:])
first = traces.pop()
Proxy.held_word = "keep/bell" if CASE == "bell" and not CONTROL else ""
keep(first) and until(partial(is_kept, first), 60) or give_up("the first trace was not kept")
confirmed = list[Trace]()
if CASE == "bell":
    # The command searches the streams after its ring, so the late write is released as soon as that ring is in the bucket.
    bell = HOME / "s3/traces/joined/keep/bell"
    rung = bell.read_bytes()
    background(lambda: until(lambda: bell.read_bytes() != rung, 60) and Proxy.held.get().set())
    confirmed += [traces[0]] * keep(traces[0])
    until(partial(is_kept, traces[0]), 45)
else:
    Proxy.held_word = "" if CONTROL else "plan"
    (STREAMS / "a.log.done").touch()
    while until(lambda: not Proxy.held.empty() or up.poll() is not None, 90) and up.poll() is None:
        time.sleep(1)
        if traces and keep(trace := traces.pop()):
            confirmed.append(trace)
        Proxy.held.get().set()
lost = [it for it in confirmed if not is_kept(it)]
verdict(bool(lost), f"of {len(confirmed)} confirmed requests, {len(lost)} were not met")
