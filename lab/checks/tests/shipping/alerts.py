"""Prometheus scrapes an `etg up` and evaluates the shipped alerts. Every `for` is cut to 5 s, to save time."""

import http.server
import json
import signal
import subprocess
import time
from pathlib import Path

import yaml
from harness import (
    ETG,
    SERVER,
    Canary,
    Sender,
    Up,
    background,
    give_up,
    listens,
    new_trace,
    now,
    option,
    request,
    say,
    span,
    until,
    verdict,
)
from shipping import CHART, IS_CONTROL, start


def firing(word):
    alerts = up.get("/api/v1/alerts", 9090)[1]["data"]["alerts"]
    return [it["labels"]["alertname"] for it in alerts if it["state"] == "firing" and word in json.dumps(it).lower()]


def wrong_path():
    """A sender's endpoint lacks /v1/traces. The control's sender has the right path and a wrong content type."""
    sender, began, replies = Sender(up.port), now(), []
    how = {"headers": {"Content-Type": "text/plain"}} if IS_CONTROL else {"path": "/"}
    while not (alerts := firing("receiver")) and now() < began + 45:
        replies.append(sender.post(request([span(new_trace(), kind=SERVER, error=True)]), **how))
        time.sleep(0.2)
    counted = up.get("/api/v1/query?query=etg_receiver_requests_total>0", 9090)[1]["data"]["result"] or give_up(
        "the receiver was not scraped"
    )
    outcomes = [it["metric"]["outcome"] for it in counted]
    verdict(
        not alerts and 200 not in replies, f"{len(replies)} requests got {set(replies)}, and were counted as {outcomes}. Alerts: {alerts}"
    )


def lost_exporter():
    """The exporter gets SIGTERM, as when its pod is evicted or replaced, and no other starts. The control's gets SIGKILL."""
    got = []

    class Backend(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            got.append(self.rfile.read(int(self.headers["Content-Length"])))
            self.send_response(200), self.send_header("Content-Type", "application/x-protobuf"), self.end_headers()

        def log_message(*_):
            return None

    background(http.server.ThreadingHTTPServer(("127.0.0.1", 24110), Backend).serve_forever)
    exporter, canary = (
        subprocess.Popen([ETG, "export", "otlp", "--store", up.store, "--protocol", "http", "--to", "http://127.0.0.1:24110"]),
        Canary(up),
    )
    until(lambda: len(got) > 3, 60) or give_up("nothing was exported")
    exporter.send_signal(signal.SIGKILL if IS_CONTROL else signal.SIGTERM)
    alerts = until(lambda: time.sleep(1) or firing("exporter"), 120)
    waiting = [id for id in list(canary.seen) if len(id) == 32 and bytes.fromhex(id) not in b"".join(got)]
    say(up.etg("status")[1])
    condition = json.loads(up.etg("status", "--json")[1])["verdict"]["condition"]
    verdict(
        not alerts or condition == "flowing",
        f"{len(waiting)} stored traces have not reached the backend. The status is {condition}. Alerts: {alerts}",
    )


up, rules = Up(24100), yaml.safe_load((CHART / "alerts.yml").read_text())
for rule in (it for group in rules["groups"] for it in group["rules"] if "for" in it):
    rule["for"] = "5s"
Path("rules.yml").write_text(yaml.safe_dump(rules))
Path("prometheus.yml").write_text(
    yaml.safe_dump(
        {
            "global": {"scrape_interval": "1s", "evaluation_interval": "1s"},
            "rule_files": ["rules.yml"],
            "scrape_configs": [{"job_name": "etg", "file_sd_configs": [{"files": [str(up.data / "run/targets.json")]}]}],
        }
    )
)
start("prometheus", "--config.file=prometheus.yml", "--storage.tsdb.path=data", "--web.listen-address=127.0.0.1:9090")
until(lambda: listens(9090) and up.get("/-/ready", 9090)[0] == 200, 60) or give_up("Prometheus did not start")
globals()[option("case", "wrong_path")]()
