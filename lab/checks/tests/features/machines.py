"""Machines that have joined with `etg up --advertise` are killed, paused, cut off, drained and cloned, while senders keep retrying.

senders=   collectors (real ones behind HAProxy, both configured as in deploy/senders) or direct (a model that knows all machines)
faults=    the kinds of fault, with commas between them
flaky=     the share of the bucket's requests that fail, lose their reply or land late
load=      so many healthy spans a second go through the Collectors too
release=   that release runs alone on a fifth machine at first. The others join after 15 s, and it is stopped 25 s later
"""

import json
import os
import re
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

from connectors.common import CONTROL, HOME, Backend, logged, start, stop
from faults import RELEASE, dice, send_signal
from fleet import Queue, Traffic
from harness import CACHE, ETG, background, give_up, listens, now, option, say, until
from network import HUB, Host
from record import Record

STORE, SHIPPED = "s3://traces/joined", Path(__file__).resolve().parents[4] / "deploy/senders"
LOAD, SECONDS = option("load", 0), option("seconds", 90)
KINDS = option("faults", "kill,power,pause,cut,split,no-bucket,drain,clone,supervisor,node").split(",")
os.environ.update(AWS_ENDPOINT=f"http://{HUB}:7070", AWS_ALLOW_HTTP="true", AWS_REGION="us-east-1", NO_PROXY="*", no_proxy="*")
os.environ.update(AWS_ACCESS_KEY_ID="made-up", AWS_SECRET_ACCESS_KEY="made-up-too")


class Machine(Host):
    def start(self, program: object = ETG) -> None:
        joining = ["--advertise", self.ip, "--receiver-metrics", f"{self.ip}:7480"]
        flags = joining if program == ETG else ["--listen-otlp", f"{self.ip}:4317"]
        flags += [
            "--run-dir",
            HOME / self.name,
            "--no-tls",
            "--memory",
            "600MB",
            "--forward-to",
            f"http://{HUB}:14318",
            *option("declared", "").split(","),
        ]
        protocol = {"OTEL_EXPORTER_OTLP_PROTOCOL": "http/protobuf"}
        self.up = start(*self.inside, program, "up", "--store", STORE, *filter(None, flags), log=f"{self.name}.log", env=protocol)

    def suffer(self, kind: str, seconds: float) -> None:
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


def chaos(own: list[Machine]) -> None:
    while time.sleep(dice.uniform(4, 15)) or now() < end:
        machine, kind, seconds = dice.choice(own), dice.choice(KINDS), dice.choice([1, 3, 8, 20, 35])
        say(f"{machine.name}: {kind} for {seconds} s")
        machine.suffer(kind, seconds)


def start_collectors() -> list[Queue]:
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
    for port in [5000, 5001, 5002] if LOAD else []:
        flags = [f"--seconds={SECONDS}", f"--rate={LOAD // 3}", f"--seed={port}", f"--opening={int(time.time())}"]
        generators.append(
            start(ETG, "generate", f"http://127.0.0.1:{port}", "--live", "--streams=2", "--failing=0", *flags, log="load.log")
        )
    return [Queue(lambda port=port: [f"127.0.0.1:{port}"], workers=1) for port in [5000, 5001, 5002]]


(HOME / "s3/traces").mkdir(parents=True)
start(
    CACHE / "versitygw", "--access", "made-up", "--secret", "made-up-too", "--port", ":7071", "--quiet", "posix", HOME / "s3", log="s3.log"
)
start(sys.executable, Path(__file__).parents[1] / "intake/flaky.py", HOME / "flaky", log="s3.log")
until(lambda: listens(7070) and listens(7071), 30) or give_up("no bucket")
backend, machines, record = Backend(address=(HUB, 14318)), [Machine(it) for it in range(11, 15)], Record(STORE)
old = Machine(15)
if RELEASE:
    old.start(CACHE / f"etg-{RELEASE}")
for machine in [] if RELEASE else machines:
    machine.start()
for machine in [old] if RELEASE else machines:
    until(lambda machine=machine: "Send spans" in (HOME / f"{machine.name}.log").read_text(), 90) or give_up(logged(f"{machine.name}.log"))
os.environ["AWS_ENDPOINT"] = f"http://{HUB}:7071"
record.follow()
os.environ["AWS_ENDPOINT"] = f"http://{HUB}:7070"
generators = list[subprocess.Popen[bytes]]()
if option("senders", "direct") == "collectors":
    senders = start_collectors()
else:
    addresses = [f"{it.ip}:4317" for it in machines + [old] * bool(RELEASE)]
    senders = [Queue(lambda: addresses, option("in_flight", 4), option("backoff", 1.0)) for _ in range(6)]
traffic, end = Traffic(record, senders), now() + SECONDS
(HOME / "flaky").write_text(f"{option('flaky', 0.0)} {option('latency', 0.02)}")
threads = [background(traffic.run, end)]
if RELEASE:
    time.sleep(15)
    [it.start() for it in machines]
    time.sleep(25)
    say("the old release is stopped")
    old.up.terminate()
threads += [background(chaos, it) for it in [machines[:2], machines[2:]] if not CONTROL]
for thread in threads:
    thread.join()
(HOME / "flaky").write_text("0 0")
for sender in senders:
    sender.bodies.join()
if any(it.wait(120) for it in generators):
    give_up("the load has failed:", logged("load.log", words=[""]))
say("all is sent.", logged("load.log", words=[""]) if generators else "")
record.await_output(200)
time.sleep(12)
record.judge_store()
traffic.judge_backend("the backend", backend, {it.id for trace in record.failing() for it in trace.spans})
for machine in machines:
    if machine.up.poll() is not None or logged(f"{machine.name}.log", words=["panicked"]):
        record.note("cases of a machine that has ended or panicked", "", logged(f"{machine.name}.log", count=2))
record.conclude()
