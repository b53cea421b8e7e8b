#!/usr/bin/env python3
"""Grows a cluster of `etg up --advertise` from three machines to nine and back under load, and kills a machine whole.

    lab/scripts/joining.py target/release/etg --otelcol PATH --jaeger PATH --versitygw PATH --haproxy PATH

Each machine is a network namespace. Spans go through real Collectors and HAProxy, both configured as in deploy/senders, into
a real S3 server, and from there to a real Jaeger. Every failing trace must be whole and once in the store and in Jaeger. Joining
and draining must delay none beyond 10 s, and change the leader only if that leaves. It needs root, and takes six minutes.
`lab/checks/prepare check-otelcol versitygw balancers` fetches three of the programs, and `./test` builds Jaeger.
"""

import argparse
import functools
import json
import os
import random
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path
from typing import IO, Any
from urllib.request import Request, urlopen

SENDERS_CONFIG = Path(__file__).resolve().parents[2] / "deploy/senders"
HUB, STORE = "10.91.0.1", "s3://traces/joined"
MACHINES, COLLECTORS, SPANS_IN_A_TRACE = 9, 4, 3
MEMORY_BYTES = 768_000_000
BUCKET = {"AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "only-for-this-test", "AWS_REGION": "us-east-1",
          "AWS_ENDPOINT": f"http://{HUB}:9000", "AWS_ALLOW_HTTP": "true"}
# The limits on a trace's wait, in seconds: without a fault, and after the loss of a machine with `--failover 10s`.
PROMPT, AFTER_A_LOSS = 10, 35
# Exporters may take this long to take over a lost share.
EXPORT_TAKEOVER = 30


def run(*command: str | Path) -> str:
    return subprocess.run(command, capture_output=True, text=True, check=True).stdout


def start(log: Path, *command: str | Path) -> subprocess.Popen[bytes]:
    with log.open("ab") as output:
        return subprocess.Popen(command, stdout=output, stderr=output)


def in_background(work: Callable[[], object]) -> threading.Thread:
    thread = threading.Thread(target=work, daemon=True)
    thread.start()
    return thread


def fetch(request: str | Request) -> bytes | None:
    try:
        with urlopen(request, timeout=10) as reply:
            return bytes(reply.read())
    except OSError:
        return None


def wait_for(what: str, condition: Callable[[], object], seconds: float = 120) -> None:
    deadline = time.monotonic() + seconds
    while not condition():
        assert time.monotonic() < deadline, f"gave up waiting for {what}"
        time.sleep(0.2)


class Machine:
    def __init__(self, number: int, etg: Path, folder: Path) -> None:
        self.name, self.host, self.etg, self.folder = f"m{number}", f"10.91.0.{11 + number}", etg, folder
        self.run_dir, self.peak_bytes = folder / self.name, 0
        run("ip", "netns", "add", self.name)
        run("ip", "link", "add", self.name, "master", "hub", "up", "type", "veth", "peer", "name", "eth0", "netns", self.name)
        run("ip", "-n", self.name, "address", "add", f"{self.host}/24", "dev", "eth0")
        for link in ["lo", "eth0"]:
            run("ip", "-n", self.name, "link", "set", link, "up")

    def start(self) -> None:
        """The command is the same on every machine, but for its address and its run folder."""
        run("ip", "link", "set", self.name, "up")
        self.up = start(self.folder / f"{self.name}.log", "ip", "netns", "exec", self.name, self.etg, "up", "--store", STORE,
                        "--advertise", self.host, "--run-dir", self.run_dir, "--tls", self.folder / "tls", "--no-tls",
                        "--receiver-metrics", f"{self.host}:7480", "--balanced", "--failover", "10s", "--page", "127.0.0.1:16686",
                        "--memory", str(MEMORY_BYTES), "--forward-to", f"http://{HUB}:14317")

    def is_ready(self) -> bool:
        assert self.up.poll() is None, f"{self.name} has exited"
        return fetch(f"http://{self.host}:7480/readyz") is not None

    def note_memory(self) -> None:
        pids = [self.up.pid, *(node["pid"] for node in json.loads((self.run_dir / "nodes.json").read_text()))]
        peaks = [re.findall(r"VmHWM:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())[0] for pid in pids]
        self.peak_bytes = max(self.peak_bytes, sum(map(int, peaks)) * 1024)

    def drain(self) -> None:
        self.note_memory()
        self.up.terminate()

    def lose(self) -> None:
        """No packet of its death gets out, as when it loses power."""
        self.note_memory()
        run("ip", "link", "set", self.name, "down")
        for pid in run("ip", "netns", "pids", self.name).split():
            os.kill(int(pid), signal.SIGKILL)
        self.up.wait()


@dataclass
class Trace:
    sent_at: float
    span_ids: list[str]
    outputs: list[list[str]] = field(default_factory=list)
    stored_at: float = float("inf")
    in_jaeger_at: float | None = None


class Traffic:
    """Failing traces whose spans go through different Collectors. The one with the error is not announced by any other."""

    def __init__(self) -> None:
        self.traces: dict[str, Trace] = {}
        self.is_over = threading.Event()
        self.thread = in_background(self.keep_sending)

    def keep_sending(self) -> None:
        while not self.is_over.wait(0.1):
            batch = {random.randbytes(16).hex(): Trace(0, [random.randbytes(8).hex() for _ in range(SPANS_IN_A_TRACE)]) for _ in range(5)}
            self.traces.update(batch)
            now = time.time_ns()
            for depth, collector in enumerate(random.sample(range(COLLECTORS), SPANS_IN_A_TRACE)):
                spans = [{"traceId": trace_id, "spanId": trace.span_ids[depth], "parentSpanId": trace.span_ids[0] if depth else "",
                          "name": f"step {depth}", "kind": 1, "status": {"code": 2 if depth == 1 else 0},
                          "startTimeUnixNano": str(now - 10**7 + depth), "endTimeUnixNano": str(now - depth)}
                         for trace_id, trace in batch.items()]
                resource = {"attributes": [{"key": "service.name", "value": {"stringValue": "shop"}}]}
                body = json.dumps({"resourceSpans": [{"resource": resource, "scopeSpans": [{"spans": spans}]}]}).encode()
                request = Request(f"http://127.0.0.1:{5000 + collector}/v1/traces", body, {"Content-Type": "application/json"})
                assert fetch(request) is not None
            for trace in batch.values():
                trace.sent_at = time.monotonic()
            in_background(functools.partial(self.await_in_jaeger, next(iter(batch))))

    def await_in_jaeger(self, trace_id: str) -> None:
        time.sleep(6)
        while len(spans_in_jaeger(trace_id)) < SPANS_IN_A_TRACE:
            time.sleep(max(0.25, (time.monotonic() - self.traces[trace_id].sent_at) / 30))
        self.traces[trace_id].in_jaeger_at = time.monotonic()

    def follow(self, output: IO[bytes]) -> None:
        for line in output:
            spans = [span for resource in json.loads(line)["resourceSpans"] for scope in resource["scopeSpans"] for span in scope["spans"]]
            trace = self.traces.setdefault(spans[0]["traceId"], Trace(0, []))
            trace.outputs.append([span["spanId"] for span in spans])
            trace.stored_at = min(trace.stored_at, time.monotonic())


def spans_in_jaeger(trace_id: str) -> list[str]:
    body = fetch(f"http://127.0.0.1:16686/api/traces/{trace_id}?raw=true")
    return [span["spanID"] for span in json.loads(body)["data"][0]["spans"]] if body else []


def start_surroundings(args: argparse.Namespace, folder: Path, machines: list[Machine]) -> None:
    (folder / "s3/traces").mkdir(parents=True)
    keys = ["--access", BUCKET["AWS_ACCESS_KEY_ID"], "--secret", BUCKET["AWS_SECRET_ACCESS_KEY"]]
    start(folder / "s3.log", args.versitygw, *keys, "--port", f"{HUB}:9000", "--quiet", "posix", folder / "s3")
    servers = "".join(f"    server {it.name} {it.host}:4317 port 7480\n" for it in machines)
    (folder / "haproxy.cfg").write_text(re.sub(r"(?m)^ +server .*\n", "", (SENDERS_CONFIG / "haproxy.cfg").read_text()) + servers)
    start(folder / "haproxy.log", args.haproxy, "-f", folder / "haproxy.cfg")
    (folder / "jaeger.yaml").write_text(json.dumps({
        "receivers": {"otlp": {"protocols": {"grpc": {"endpoint": f"{HUB}:14317"}}}},
        "exporters": {"jaeger_storage_exporter": {"trace_storage": "main"}},
        "extensions": {"jaeger_storage": {"backends": {"main": {"memory": {"max_traces": 1_000_000}}}},
                       "jaeger_query": {"storage": {"traces": "main"}, "http": {"endpoint": "127.0.0.1:16686"}}},
        "service": {"extensions": ["jaeger_storage", "jaeger_query"], "telemetry": {"metrics": {"level": "none"}},
                    "pipelines": {"traces": {"receivers": ["otlp"], "exporters": ["jaeger_storage_exporter"]}}}}))
    start(folder / "jaeger.log", args.jaeger, "--config", folder / "jaeger.yaml")
    for number in range(COLLECTORS):
        config = (SENDERS_CONFIG / "collector.yaml").read_text().replace("etg.internal", HUB)
        config = config.replace("127.0.0.1:4317", f"127.0.0.1:{5100 + number}").replace("127.0.0.1:4318", f"127.0.0.1:{5000 + number}")
        config = config.replace("[otlp_http/etg]", f"[otlp_{['http', 'grpc'][number % 2]}/etg]") + "  telemetry: {metrics: {level: none}}\n"
        (folder / f"otelcol-{number}.yaml").write_text(config)
        start(folder / f"otelcol-{number}.log", args.otelcol, "--config", folder / f"otelcol-{number}.yaml")
    wait_for("Jaeger", lambda: fetch("http://127.0.0.1:16686/api/services"))
    wait_for("the S3 server", lambda: "9000" in run("ss", "-ltn"))


@dataclass
class Step:
    name: str
    began_at: float
    wait_max: float
    leaders: set[str] = field(default_factory=set)


class Run:
    def __init__(self, etg: Path, folder: Path) -> None:
        self.etg, self.folder = etg, folder
        self.steps: list[Step] = []

    def step(self, name: str, wait_max: float = PROMPT) -> None:
        print(f"{time.strftime('%X')} {name}", flush=True)
        self.steps.append(Step(name, time.monotonic(), wait_max))

    def status(self) -> Any:
        asked = subprocess.run([self.etg, "status", "--store", STORE, "--tls", self.folder / "tls", "--json"], capture_output=True)
        return json.loads(asked.stdout or '{"nodes": []}')

    def leaders(self) -> set[str]:
        return {node["address"].split(":")[0] for node in self.status()["nodes"] if node["state"] == "planning"}

    def watch_leaders(self) -> None:
        while True:
            self.steps[-1].leaders.update(self.leaders())
            time.sleep(0.5)

    def await_members(self, machines: list[Machine]) -> None:
        wanted = sorted(2 * [it.host for it in machines])
        wait_for("the receivers", lambda: all(it.is_ready() for it in machines))
        wait_for("the status", lambda: sorted(node["address"].split(":")[0] for node in self.status()["nodes"]) == wanted)

    def change_the_machines(self, machines: list[Machine]) -> None:
        self.step("three machines")
        time.sleep(25)
        self.step("three join one by one")
        for machine in machines[3:6]:
            machine.start()
            time.sleep(5)
        self.step("three join at once")
        for machine in machines[6:]:
            machine.start()
        self.await_members(machines)
        time.sleep(25)
        print(run(self.etg, "status", "--store", STORE, "--tls", self.folder / "tls"))
        self.step("three drain one by one")
        for machine in machines[6:]:
            machine.drain()
            machine.up.wait()
        self.step("the first three drain at once")
        for machine in machines[:3]:
            machine.drain()
        self.await_members(machines[3:6])
        wait_for("the drains", lambda: all(it.up.poll() is not None for it in machines[:3]))
        time.sleep(15)
        # A loss also delays the traces of the seconds before it.
        self.step("the leader's machine is lost", AFTER_A_LOSS)
        time.sleep(PROMPT)
        lost = next(it for it in machines if it.host in self.leaders())
        lost.lose()
        time.sleep(60)
        self.step("it returns with its old run folder")
        lost.start()
        self.await_members(machines[3:6])
        time.sleep(20)
        self.step("another returns with an empty one")
        shutil.rmtree(machines[0].run_dir)
        machines[0].start()
        self.await_members([machines[0], *machines[3:6]])
        time.sleep(20)
        self.step("end")

    def judge(self, traces: dict[str, Trace], marked: set[str]) -> list[str]:
        """Prints a line for each step, and returns what is wrong."""
        wrong = []
        print(f"{'':<36}traces marked  store Jaeger doubled leaders")
        for step, following in zip(self.steps, self.steps[1:], strict=False):
            own = {key: it for key, it in traces.items() if step.began_at <= it.sent_at < following.began_at}
            in_store = max(it.stored_at - it.sent_at for it in own.values())
            in_jaeger = max(it.in_jaeger_at - it.sent_at for it in own.values() if it.in_jaeger_at)
            doubled = sum(len(spans_in_jaeger(key)) > SPANS_IN_A_TRACE for key in own)
            counts = f"{len(own):>6}{len(marked & set(own)):>7}"
            print(f"{step.name:<36}{counts}{in_store:>7.1f}{in_jaeger:>7.1f}{doubled:>8} {sorted(step.leaders)}")
            is_loss = step.wait_max == AFTER_A_LOSS
            if in_store > step.wait_max or in_jaeger > max(step.wait_max, EXPORT_TAKEOVER * is_loss) + 2:
                wrong.append(f"{step.name}: a trace has waited too long")
            # The OTLP exporter repeats what a lost process had sent since its last checkpoint.
            if not is_loss and (doubled or marked & set(own)):
                wrong.append(f"{step.name}: traces are marked, or twice in Jaeger")
            if len(step.leaders) > 1 + (is_loss or "first three" in step.name):
                wrong.append(f"{step.name}: leaders have displaced each other")
        if any(it.outputs != [it.span_ids] for it in traces.values()):
            wrong.append("not every trace is in the store whole and once, or a healthy one is")
        if any(set(spans_in_jaeger(key)) != set(it.span_ids) for key, it in traces.items()):
            wrong.append("not every trace is whole in Jaeger")
        return wrong


def check(args: argparse.Namespace, folder: Path) -> list[str]:
    run("mount", "-t", "tmpfs", "tmpfs", "/run")
    run("ip", "link", "set", "lo", "up")
    run("ip", "link", "add", "hub", "address", "02:00:0a:4d:00:01", "up", "type", "bridge")
    run("ip", "address", "add", f"{HUB}/24", "dev", "hub")
    run(args.etg, "certs", folder / "tls")
    machines, trial = [Machine(number, args.etg, folder) for number in range(MACHINES)], Run(args.etg, folder)
    start_surroundings(args, folder, machines)
    for machine in machines[:3]:
        machine.start()
    trial.await_members(machines[:3])
    # HAProxy takes a server for healthy until its checks have failed.
    time.sleep(10)
    assert "Fatal" not in (folder / "haproxy.log").read_text(), "HAProxy has not started"
    for number in range(COLLECTORS):
        start(folder / "load.log", args.etg, "generate", f"http://127.0.0.1:{5000 + number}", "--live", "--seconds=900", "--streams=2",
              f"--rate={args.rate // COLLECTORS}", "--failing=0", f"--seed={number + 1}", f"--opening={int(time.time())}")
    traffic = Traffic()
    with (folder / "cat.log").open("wb") as warnings:
        command = [args.etg, "cat", "--store", STORE, "--follow", "--format", "otlp-json"]
        cat = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=warnings)
    output = cat.stdout
    assert output
    in_background(lambda: traffic.follow(output))
    trial.step("start")
    time.sleep(15)
    in_background(trial.watch_leaders)
    trial.change_the_machines(machines)
    assert traffic.thread.is_alive(), "a Collector has refused a request"
    traffic.is_over.set()
    traffic.thread.join()
    time.sleep(PROMPT + 5)
    print(trial.status()["counts"])
    marked = set(re.findall(r"trace (\w+) is possibly incomplete", (folder / "cat.log").read_text()))
    wrong = trial.judge(traffic.traces, marked)
    for machine in [machines[0], *machines[3:6]]:
        machine.note_memory()
    peak_bytes = max(it.peak_bytes for it in machines)
    print(f"The peaks of one machine's processes add up to {peak_bytes // 10**6} MB at most")
    return wrong + ["a machine has exceeded --memory"] * (peak_bytes > MEMORY_BYTES)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    for program in ["etg", "--otelcol", "--jaeger", "--versitygw", "--haproxy"]:
        parser.add_argument(program, type=lambda it: Path(it).resolve())
    parser.add_argument("--rate", type=int, default=40_000, help="healthy spans a second, beside 50 failing traces")
    args = parser.parse_args()
    if os.getpid() != 1:
        os.execvp("unshare", ["unshare", "--net", "--mount", "--pid", "--fork", "--mount-proc", "--kill-child", sys.executable, *sys.argv])
    os.environ.update(BUCKET | {"NO_PROXY": "*", "no_proxy": "*", "OTEL_TRACES_SAMPLER": "always_off"})
    folder = Path(tempfile.mkdtemp(prefix="etg-joining-"))
    (folder / "s3").mkdir()
    run("mount", "-t", "tmpfs", "tmpfs", folder / "s3")
    print(f"The logs are in {folder}", flush=True)
    wrong = check(args, folder)
    print("\n".join(wrong) or "Every promise held")
    sys.exit(bool(wrong))


if __name__ == "__main__":
    main()
