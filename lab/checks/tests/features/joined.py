"""Machines that join with `etg up --advertise` on one bucket, their faults, and real Collectors in front of them."""

import json
import os
import re
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

from connectors.common import HOME, logged, start, stop
from faults import dice, send_signal
from fleet import Queue
from harness import CACHE, ETG, give_up, listens, now, option, say, until
from network import HUB, Host
from record import Record

STORE, SHIPPED = "s3://traces/joined", Path(__file__).resolve().parents[4] / "deploy/senders"
KINDS = option("faults", "kill,power,pause,cut,split,no-bucket,drain,clone,supervisor,node").split(",")
# Nodes and exporters reach the bucket through the proxy that makes its faults. That is too slow to serve the check's readers too.
FLAKY = {"AWS_ENDPOINT": f"http://{HUB}:7070"}
os.environ.update(AWS_ENDPOINT=f"http://{HUB}:7071", AWS_ALLOW_HTTP="true", AWS_REGION="us-east-1", NO_PROXY="*", no_proxy="*")
os.environ.update(AWS_ACCESS_KEY_ID="made-up", AWS_SECRET_ACCESS_KEY="made-up-too")


class Machine(Host):
    def __init__(self, number: int, *flags: str) -> None:
        super().__init__(number)
        self.flags = [*flags, *filter(None, option("declared", "").split(","))]

    def start(self, program: object = ETG) -> None:
        joining = ["--advertise", self.ip, "--receiver-metrics", f"{self.ip}:7480"]
        flags = joining if program == ETG else ["--listen-otlp", f"{self.ip}:4317"]
        flags += ["--run-dir", str(HOME / self.name), "--no-tls", "--memory", "600MB", *self.flags]
        protocol = {"OTEL_EXPORTER_OTLP_PROTOCOL": "http/protobuf"}
        self.up = start(*self.inside, program, "up", "--store", STORE, *flags, log=f"{self.name}.log", env=protocol | FLAKY)

    def await_start(self) -> None:
        until(lambda: "Send spans" in (HOME / f"{self.name}.log").read_text(), 90) or give_up(logged(f"{self.name}.log"))

    def suffer(self, kind: str, seconds: float, machines: list["Machine"]) -> None:
        others = ", ".join(it.ip for it in machines if it is not self)
        everything = ["in iif eth0", "out oif eth0"]
        cuts = {"cut": everything, "power": everything, "split": [f"in ip saddr {{ {others} }}"], "no-bucket": ["out tcp dport 7070"]}
        self.drop(*cuts.get(kind, []))
        if kind in ("kill", "power", "clone"):
            stop(self.up)
        elif kind == "pause":
            os.killpg(self.up.pid, signal.SIGSTOP)
        elif kind in ("drain", "supervisor"):
            self.up.send_signal(signal.SIGTERM if kind == "drain" else signal.SIGKILL)
            self.up.wait()
        elif kind == "node":
            send_signal([dice.choice(json.loads((HOME / self.name / "nodes.json").read_text()))["pid"]], signal.SIGKILL)
        time.sleep(seconds)
        self.drop()
        if kind == "clone":
            shutil.rmtree(HOME / self.name)
            shutil.copytree(HOME / dice.choice([it for it in machines if it is not self]).name, HOME / self.name)
        if kind == "pause":
            os.killpg(self.up.pid, signal.SIGCONT)
        elif self.up.poll() is not None:
            self.start()


def chaos(own: list[Machine], machines: list[Machine], end: float) -> None:
    while time.sleep(dice.uniform(4, 15)) or now() < end:
        machine, kind, seconds = dice.choice(own), dice.choice(KINDS), dice.choice([1, 3, 8, 20, 35])
        say(f"{machine.name}: {kind} for {seconds} s")
        machine.suffer(kind, seconds, machines)


def start_collectors(machines: list[Machine]) -> list[Queue]:
    servers = "".join(f"    server {it.name} {it.ip}:4317 port 7480\n" for it in machines)
    (HOME / "haproxy.cfg").write_text(re.sub(r"(?m)^ +server .*\n", "", (SHIPPED / "haproxy.cfg").read_text()) + servers)
    libraries = {"LD_LIBRARY_PATH": f"{CACHE}/balancers/usr/lib/x86_64-linux-gnu"}
    start(CACHE / "balancers/usr/sbin/haproxy", "-f", HOME / "haproxy.cfg", log="haproxy.log", env=libraries)
    for number, protocol in enumerate(["http", "grpc", "grpc"]):
        config = (SHIPPED / "collector.yaml").read_text().replace("etg.internal", HUB).replace("[otlp_http/", f"[otlp_{protocol}/")
        config = config.replace("127.0.0.1:4317", f"127.0.0.1:{5100 + number}").replace("127.0.0.1:4318", f"127.0.0.1:{5000 + number}")
        (HOME / f"otelcol-{number}.yaml").write_text(config + "  telemetry: {metrics: {level: none}}\n")
        start(CACHE / "check-otelcol", "--config", HOME / f"otelcol-{number}.yaml", log=f"otelcol-{number}.log")
    until(lambda: all(map(listens, [4317, 5000, 5001, 5002])), 60) or give_up("no Collectors or no HAProxy")
    return [Queue(lambda port=port: [f"127.0.0.1:{port}"], workers=1) for port in [5000, 5001, 5002]]


def start_load(urls: list[str], rate: int, seconds: int, failing: float = 0) -> list[subprocess.Popen[bytes]]:
    """Divides `rate` spans a second, which no record has, among the `urls`."""
    flags = ["--live", "--streams=2", f"--failing={failing}", f"--seconds={seconds}", f"--rate={rate // len(urls)}"]
    opening = f"--opening={int(time.time())}"
    return [start(ETG, "generate", url, *flags, opening, f"--seed={5000 + n}", log="load.log") for n, url in enumerate(urls) if rate]


def start_bucket() -> None:
    """Port 7070 has the faults that the file `flaky` names, and port 7071 has none."""
    (HOME / "s3/traces").mkdir(parents=True)
    keys = ["--access", "made-up", "--secret", "made-up-too"]
    start(CACHE / "versitygw", *keys, "--port", ":7071", "--quiet", "posix", HOME / "s3", log="s3.log")
    start(sys.executable, Path(__file__).parents[1] / "intake/flaky.py", HOME / "flaky", log="s3.log")
    until(lambda: listens(7070) and listens(7071), 30) or give_up("no bucket")


def note_ended(record: Record, machines: list[Machine]) -> None:
    for machine in machines:
        if machine.up.poll() is not None or logged(f"{machine.name}.log", words=["panicked"]):
            record.note("cases of a machine that has ended or panicked", "", logged(f"{machine.name}.log", count=2))
