"""A service fails for 10 s, and its alert fires at a webhook. Each `groupKey` that has fired must be resolved.

A backup from before the incident is put back while it fires. Control: a restart without that.
case=expiry: the alert need only say when it expires."""

import http.server
import json
import shutil

from checker import Process
from harness import ETG, SCRATCH, SERVER, Sender, background, give_up, new_trace, now, option, request, sleep_until, span, until, verdict
from rig import CONTROL, copy

STORE, BACKUP = SCRATCH / "etg-data/store", SCRATCH / "backup"
told, expiries, sender = [], [], Sender(4317)


class Webhook(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        body = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        told.extend((it["status"], body["groupKey"]) for it in body["alerts"])
        expiries.extend(it["endsAt"] > it["startsAt"] for it in body["alerts"])
        self.send_response(200)
        self.send_header("Content-Length", "0")
        self.end_headers()


def start(program):
    it = Process(program, "up", env={"ETG_NOTIFY_WEBHOOK": "http://127.0.0.1:9999/", "XDG_CACHE_HOME": str(SCRATCH / "cache")})
    until(lambda: "Send spans" in it.text(), 60) or give_up(it.text())
    return it


def send(seconds, error=False):
    began = now()
    for second in range(seconds):
        sender.deliver(request([span(new_trace(), kind=SERVER, error=error) for _ in range(5)], "pay"))
        sleep_until(began + second + 1)


background(http.server.ThreadingHTTPServer(("127.0.0.1", 9999), Webhook).serve_forever)
cluster = start(ETG)
send(15)
cluster.stop()
copy(STORE, BACKUP)
cluster = start(ETG)
send(20)
send(10, error=True)
until(lambda: send(1) or told, 60) or give_up("the alert did not fire")
if option("case", "") == "expiry":
    verdict(not all(expiries), f"whether each notice has an expiry: {expiries}")
cluster.stop()
if not CONTROL:
    shutil.rmtree(STORE)
    copy(BACKUP, STORE)
start(ETG)
send(130)
verdict(any(("resolved", key) not in told for _, key in told), f"130 s after the last failure, the notices are {told}")
