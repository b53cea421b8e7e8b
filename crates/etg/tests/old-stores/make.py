#!/usr/bin/env python3
"""Makes the stores that `tests/program/old_stores` opens: make.py PROGRAM FOLDER [NAME...]

PROGRAM is a released `etg`. Each store is killed in mid-run, and goes to FOLDER/NAME.tar.gz together
with its streams and, under `printed/`, what that release printed for it. The archives are evidence
of what a release wrote, so never make one again: add a folder for each new version of the store.
"""

import http.client
import json
import os
import random
import shutil
import signal
import socket
import subprocess
import sys
import tarfile
import tempfile
import threading
import time
import urllib.request
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path

Span = dict[str, object]
INTERNAL, SERVER, CLIENT, PRODUCER, CONSUMER = 1, 2, 3, 4, 5
NODES = "--collectors 1 --assemblers 2"
JSON = {"Content-Type": "application/json"}


def span(trace: int, number: int, parent: int, kind: int, failed: bool = False) -> Span:
    """A span that is named by its number, and starts at it, as in `tests/program/hold.rs`."""
    return {
        "traceId": f"{trace:032x}",
        "spanId": f"{number:016x}",
        "parentSpanId": f"{parent:016x}" if parent else "",
        "name": str(number),
        "kind": kind,
        "startTimeUnixNano": str(number),
        "endTimeUnixNano": "1000000000",
        "status": {"code": 2 if failed else 0},
    }


def attribute(key: str, value: str) -> dict[str, object]:
    return {"key": key, "value": {"stringValue": value}}


def exception(trace: int) -> list[Span]:
    """A request that failed by itself, and so is over."""
    return [span(trace, 1, 0, SERVER, failed=True)]


def timeout(trace: int, host: str = "seats") -> list[Span]:
    """A request whose call got no answer. It is held for span 3, the callee's."""
    attributes = [attribute("http.request.method", "GET"), attribute("server.address", host)]
    call = span(trace, 2, 1, CLIENT, failed=True) | {"attributes": attributes}
    return [span(trace, 1, 0, SERVER), call]


def request(spans: list[Span], service: str = "shop", tenant: str = "") -> bytes:
    environment = [attribute("deployment.environment.name", tenant)] if tenant else []
    resource = {"attributes": [attribute("service.name", service), *environment]}
    return json.dumps({"resourceSpans": [{"resource": resource, "scopeSpans": [{"spans": spans}]}]}).encode()


def line(trace: int, start: int, tags: str) -> bytes:
    return f"{trace:x}|{start}|1f|0|1259|checkout|op|10.0.3.7|{tags}\n".encode()


def free_address() -> str:
    with socket.create_server(("127.0.0.1", 0)) as server:
        return f"127.0.0.1:{server.getsockname()[1]}"


def wait_for(what: str, condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + 120
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(what)
        time.sleep(0.1)


def fetch(url: str, body: bytes | None = None) -> bytes | None:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        with opener.open(urllib.request.Request(url, body, JSON)) as answer:
            return bytes(answer.read())
    except OSError:
        return None


class Backend(BaseHTTPRequestHandler):
    """An OTLP backend that accepts everything but the tenant `refused`."""

    def do_POST(self) -> None:
        self.rfile.read(int(self.headers["Content-Length"]))
        self.send_response(400 if self.headers["X-Scope-OrgID"] == "refused" else 200)
        self.send_header("Content-Type", "application/x-protobuf")
        self.send_header("Content-Length", "0")
        self.end_headers()

    def log_message(self, format: str, *args: object) -> None:
        pass


class World:
    """A folder in which the program runs."""

    def __init__(self, program: Path, root: Path) -> None:
        self.program, self.root, self.address = program, root, free_address()
        self.started: list[subprocess.Popen[bytes]] = []
        (root / "printed").mkdir()

    def start(self, arguments: str) -> subprocess.Popen[bytes]:
        command = [str(self.program), *arguments.split(), "--store", "store"]
        quiet = subprocess.DEVNULL
        child = subprocess.Popen(command, cwd=self.root, stdout=quiet, stderr=quiet)
        self.started.append(child)
        return child

    def run(self, arguments: str) -> subprocess.CompletedProcess[bytes]:
        command = [str(self.program), *arguments.split(), "--store", "store"]
        return subprocess.run(command, cwd=self.root, capture_output=True, check=False)

    def receive(self, flags: str) -> subprocess.Popen[bytes]:
        (self.root / "printed/address").write_text(self.address)
        return self.start(f"up --run-dir run --listen-otlp {self.address} {NODES} {flags}")

    def send(self, spans: list[Span], service: str = "shop", tenant: str = "") -> None:
        url, body = f"http://{self.address}/v1/traces", request(spans, service, tenant)
        wait_for("an acknowledgement", lambda: fetch(url, body) is not None)

    def append(self, stream: int, data: bytes) -> None:
        (self.root / "streams").mkdir(exist_ok=True)
        with open(self.root / f"streams/s{stream:02}.log", "ab") as file:
            file.write(data)

    def await_trace(self, trace: int, flags: str = "") -> None:
        def is_out() -> bool:
            lines = self.run(f"cat --format lines {flags}").stdout.split(b"\n")
            return any(int(it.split(b"|")[0], 16) == trace for it in lines if it)

        wait_for(f"trace {trace}", is_out)

    def signal_nodes(self, role: str | None, number: signal.Signals) -> None:
        for node in json.loads((self.root / "run/nodes.json").read_text()):
            if role in (None, node["role"]):
                os.kill(node["pid"], number)

    def export(self, flags: str = "--name backend", seconds: int = 5) -> None:
        """Leaves the checkpoint of an exporter behind all traces so far."""
        with HTTPServer(("127.0.0.1", 0), Backend) as server:
            threading.Thread(target=server.serve_forever, daemon=True).start()
            to = f"http://127.0.0.1:{server.server_port}"
            exporter = self.start(f"export otlp --protocol http {flags} --to {to}")
            time.sleep(seconds)
            exporter.kill()
            server.shutdown()
        (self.root / "printed/exported").write_bytes(self.run("cat --format items").stdout)

    def index(self, traces: int, flags: str = "") -> None:
        """Starts the page, and waits until its index has so many traces."""
        address = free_address()
        self.start(f"query --index index --listen {address} {flags}")
        url = f"http://{address}/api/etg/status"
        wait_for("the index", lambda: json.loads(fetch(url) or "{}").get("traces") == traces)
        time.sleep(2)

    def kill(self) -> None:
        running = [child for child in self.started if child.poll() is None]
        for child in running:
            child.send_signal(signal.SIGSTOP)
        if running:
            self.signal_nodes(None, signal.SIGKILL)
        for child in running:
            child.kill()
            child.wait()

    def finish_a_copy(self, flags: str) -> None:
        """Notes what the release outputs if it goes on to the end of the files."""
        with tempfile.TemporaryDirectory(dir="/tmp") as root:
            copy = World(self.program, Path(root))
            for name in ["store", "streams"]:
                shutil.copytree(self.root / name, copy.root / name)
            copy.run(f"up --run-dir run --streams streams {flags} {NODES}").check_returncode()
            (self.root / "printed/finished").write_bytes(copy.run("cat --format lines").stdout)

    def archive(self, path: Path) -> None:
        for name, flags in [("items", ""), ("late", "--late")]:
            printed = self.run(f"cat --format items {flags}")
            printed.check_returncode()
            (self.root / "printed" / name).write_bytes(printed.stdout)
            (self.root / "printed" / f"{name}.warnings").write_bytes(printed.stderr)
        (self.root / "printed/otlp-json").write_bytes(self.run("cat --format otlp-json").stdout)
        with tarfile.open(path, "w:gz") as archive:
            for name in ["store", "streams", "index", "printed"]:
                if (self.root / name).exists():
                    archive.add(self.root / name, name, filter=without_owner)


def without_owner(entry: tarfile.TarInfo) -> tarfile.TarInfo:
    return entry.replace(uid=0, gid=0, uname="", gname="", deep=False)


def requests(world: World) -> None:
    """Traces, late records, held traces, readers, and requests that are only in the log."""
    world.receive("--reach-time 300ms --lookback 10m --hold 10m")
    world.send(exception(1) + exception(2))
    # A trace of over 256 spans keeps their hashes in an index of their own.
    world.send(exception(3) + [span(3, number, 1, INTERNAL) for number in range(2, 301)])
    world.send(timeout(4))
    world.send([span(20, 2, 1, INTERNAL)])
    world.await_trace(3)
    world.send(timeout(10) + timeout(11) + [span(12, 2, 1, INTERNAL, failed=True)])
    world.export()
    world.send([span(4, 3, 2, SERVER), span(2, 2, 1, INTERNAL), *exception(5)])
    world.await_trace(4)
    world.await_trace(2, "--late")
    world.index(8)
    # Only a window with something in it saves the tables.
    for trace in range(100, 106):
        world.send([span(trace, 1, 0, SERVER)])
        time.sleep(1)
    world.send(exception(6) + timeout(13))
    world.await_trace(6)
    world.signal_nodes("assembler", signal.SIGSTOP)
    world.send(exception(30))
    world.send(exception(31) + exception(1) + [span(11, 3, 2, SERVER)])


def gap(world: World) -> None:
    """A segment that was given up, a trace that is marked for it, and a revision of the settings."""
    flags = "--reach-time 300ms --lookback 10m --hold 2s"
    up = world.receive(flags)
    for trace in [1, 2]:
        world.send(exception(trace))
        world.await_trace(trace)
    up.terminate()
    up.wait()
    (world.root / "store/log/segments/000/000000000000").write_bytes(b"damaged")
    world.run("accept-gap --yes").check_returncode()
    world.receive(flags)
    world.send(exception(3) + timeout(4) + [span(1, 2, 1, INTERNAL, failed=True)])
    world.await_trace(4)
    world.run("reconfigure --hold 10m").check_returncode()
    time.sleep(3)
    world.send(timeout(10, "bank") + exception(5))
    world.await_trace(5)
    world.signal_nodes("assembler", signal.SIGSTOP)
    world.send(exception(30))


def outage(world: World) -> None:
    """Holds that have run out, and a receiver that has been killed a moment ago."""
    world.receive("--reach-time 300ms --lookback 10m --hold 2s --no-restart")
    for trace in range(1, 15):
        world.send(timeout(trace, "bank") + [span(100 + trace, 1, 0, SERVER)])
        time.sleep(0.5)
    world.await_trace(14)
    time.sleep(5)
    world.send(timeout(15, "bank"))
    world.await_trace(15)
    world.send(exception(30))
    world.signal_nodes("receiver", signal.SIGKILL)
    time.sleep(6)
    nodes = json.loads((world.root / "run/nodes.json").read_text())
    alive = [node for node in nodes if node["role"] != "receiver"]
    (world.root / "run/nodes.json").write_text(json.dumps(alive))


def learned(world: World) -> None:
    """Traces whose caller, producer or callee is no longer awaited, as it has never come."""
    world.receive("--reach-time 300ms --lookback 10m --hold 1s")
    status = {"key": "http.response.status_code", "value": {"intValue": "200"}}
    attributes = [attribute("http.request.method", "GET"), attribute("server.address", "bank"), status]
    for trace in range(1, 21):
        answered = span(200 + trace, 2, 1, CLIENT) | {"attributes": attributes}
        world.send([span(trace, 1, 9, SERVER, failed=True), span(100 + trace, 2, 9, CONSUMER, failed=True)])
        world.send([*exception(200 + trace), answered, *timeout(300 + trace, "bank")])
        time.sleep(0.7)
    world.await_trace(320)
    world.signal_nodes("assembler", signal.SIGSTOP)
    world.send(exception(30))


def overflow_log(world: World) -> None:
    """Sends healthy spans until the log has dropped its first request."""
    first, noise = world.root / "store/log/segments/000/000000000000", random.Random(1)

    def is_trimmed() -> bool:
        world.send([span(noise.getrandbits(64), 1, 0, SERVER)])
        return not first.exists()

    wait_for("the log to be trimmed", is_trimmed)


def short_log(world: World) -> None:
    """Held traces whose spans the log has dropped, so that only saved rows have them."""
    world.receive("--reach-time 300ms --lookback 10m --hold 10m --log-size 1MB")
    world.send(timeout(10) + timeout(11) + exception(1))
    overflow_log(world)
    world.send(exception(2))
    world.await_trace(2)
    world.signal_nodes("assembler", signal.SIGSTOP)
    world.send(exception(30))


def sampled_short_log(world: World) -> None:
    """Recent parts that have saved rows. With a policy, their digests cover those rows in version 13."""
    world.receive("--reach-time 300ms --lookback 10m --hold 10m --log-size 1MB --keep-slower-than 1h")
    for trace in range(1, 251):
        world.send(timeout(trace))
        time.sleep(0.1)


def write_lines(world: World, traces: range) -> None:
    """Every third trace fails. Trace 4 has `error=1` before CR LF, and trace 6 has that as well."""
    for trace in traces:
        tags = "error=1\r" if trace in (4, 6) else "error=0"
        world.append(0, line(trace, 2, tags))
        world.append(1, line(trace, 1, f"error={int(trace % 3 == 0)}"))


def lines(world: World) -> None:
    """Files of lines with a reach in lines, of which the end has not been read."""
    write_lines(world, range(1, 41))
    world.start(f"up --run-dir run --streams streams --follow --reach 10 {NODES}")
    world.await_trace(27)
    write_lines(world, range(41, 81))
    world.await_trace(66)
    world.kill()
    write_lines(world, range(81, 101))


def lines_in_time(world: World) -> None:
    """The same with a reach in time, and with a late record."""
    write_lines(world, range(1, 41))
    flags = "--reach-time 300ms --lookback 10m"
    world.start(f"up --run-dir run --streams streams --follow {flags} {NODES}")
    world.await_trace(39)
    world.append(0, line(3, 3, "late=1"))
    world.await_trace(3, "--late")
    time.sleep(4)
    write_lines(world, range(41, 81))
    world.await_trace(78)
    world.kill()
    write_lines(world, range(81, 101))


def exposed(world: World) -> None:
    """From version 11: a trace that waits for its sender, whose next request was cut off."""
    world.receive("--reach-time 5s --lookback 2h --hold 1h --failover 10m")
    world.send(exception(1))
    world.await_trace(1)
    connection = http.client.HTTPConnection(world.address)
    connection.request("POST", "/v1/traces", request(exception(10)), JSON)
    connection.getresponse().read()
    connection.request("POST", "/v1/traces", b"{", JSON | {"Content-Length": "500"})
    connection.close()
    time.sleep(2)
    world.send(exception(2), "other")
    world.await_trace(2)
    time.sleep(5)
    world.signal_nodes("assembler", signal.SIGSTOP)
    world.send(exception(30), "other")


def told(world: World) -> None:
    """From version 11: an incident in the year 2100 of which a webhook has been told, but not of its end."""

    def write(seconds: range, causes: list[str]) -> None:
        for second in seconds:
            for number, cause in enumerate(causes):
                micros = (4_102_444_800 + second) * 1_000_000
                world.append(0, line(second * 8 + number, micros, f"error=1&exception.type={cause}"))

    write(range(1, 301), ["Usual"])
    world.start(f"up --run-dir run --streams streams --follow --reach 0 {NODES}")
    with HTTPServer(("127.0.0.1", 19093), Backend) as webhook:
        world.index(300, "--notify-webhook http://127.0.0.1:19093/")
        write(range(301, 311), ["Usual"] + ["First"] * 5)
        webhook.handle_request()
        time.sleep(3)
    world.kill()
    write(range(311, 401), ["Usual"])


POLICIES = """policies:
- {name: gold, type: string_attribute, string_attribute: {key: service.name, values: [gold]}}
- name: bulk
  type: and
  and:
    and_sub_policy:
    - {name: of, type: string_attribute, string_attribute: {key: service.name, values: [bulk]}}
    - {name: few, type: rate_limiting, rate_limiting: {spans_per_second: 10}}
- name: probes
  type: drop
  drop: {drop_sub_policy: [{name: of, type: string_attribute, string_attribute: {key: service.name, values: [probe]}}]}
"""


def sampled(world: World) -> None:
    """From version 12: sampled traces, of which one has failed since and one is held, limits, and span metrics."""
    (world.root / "printed/policies.yaml").write_text(POLICIES)
    flags = "--policies printed/policies.yaml --span-metrics --export-limit 20"
    world.receive(f"--reach-time 300ms --lookback 10m --hold 10m {flags}")
    world.send([span(trace, 1, 0, SERVER) for trace in [1, 2, 3]] + [span(10, 2, 1, INTERNAL)], "gold")
    world.await_trace(3, "--class sampled")
    world.send([span(2, 2, 1, INTERNAL, failed=True)], "gold")
    world.send(exception(4), "probe")
    world.await_trace(4)
    world.send([span(trace, 1, 0, SERVER) for trace in range(100, 200)], "bulk")
    world.send([span(trace, 1, 0, SERVER, failed=True) for trace in range(200, 500)])
    world.await_trace(499)
    # Only a window with something in it saves the tables.
    for trace in range(500, 508):
        world.send([span(trace, 1, 0, SERVER)])
        time.sleep(1)
    world.signal_nodes("assembler", signal.SIGSTOP)
    world.send(exception(30) + [span(31, 1, 0, SERVER)], "gold")
    (world.root / "printed/sampled").write_bytes(world.run("cat --format items --class sampled").stdout)
    (world.root / "printed/metrics").write_bytes(world.run("metrics").stdout)


def sharded(world: World) -> None:
    """From version 14: four shards, of which only some have their parts of the open windows. The odd traces are held."""
    (world.root / "run").mkdir()
    (world.root / "run/nodes.json").write_text("[]")
    world.run("init --request-log --reach-time 300ms --lookback 10m --hold 10m").check_returncode()
    collector, assemblers = free_address(), [free_address(), free_address()]
    world.start(f"receiver --listen-otlp {world.address}")
    world.start(f"collector --listen {collector}")
    members = f"--min-shards 4 --collectors {collector} --assemblers {','.join(assemblers)}"
    _, follower = [world.start(f"assembler --listen {it} {members}") for it in assemblers]
    for trace in range(1, 201):
        world.send(timeout(trace) if trace % 2 else exception(trace))
        time.sleep(0.05)
        if trace == 160:
            world.await_trace(100)
        if trace == 190:
            follower.send_signal(signal.SIGSTOP)


def exit_of(trace: int, kind: int, tags: dict[str, str], failed: bool = False) -> list[Span]:
    """A failed request, and its call or message with these attributes."""
    attributes = [attribute(key, value) for key, value in tags.items()]
    return [*exception(trace), span(trace, 2, 1, kind, failed) | {"attributes": attributes}]


def lessons(world: World) -> None:
    """From version 14: traces 1 and 2 are held only by what was learned about an address and a queue with a number in its name."""
    queue = {"messaging.system": "kafka", "messaging.destination.name": "orders-17"}
    answered = {"http.request.method": "GET", "http.response.status_code": "500"}

    def write(spans: list[Span], service: str = "shop") -> None:
        world.append(0, request(spans, service) + b"\n")

    def consume(trace: int, number: int, group: str) -> None:
        tags = queue | {"messaging.consumer.group.name": group}
        write([span(trace, number, 2, CONSUMER) | {"attributes": [attribute(*it) for it in tags.items()]}], group)

    write([span(99, 1, 0, SERVER)])
    world.start(f"up --run-dir run --streams streams --follow --input otlp-json --reach-time 1s --lookback 10m --hold 10m {NODES}")
    for trace in range(100, 140):
        write(exit_of(trace, CLIENT, answered | {"server.address": "10.0.0.5"}, failed=True))
        write([span(trace, 3, 2, SERVER)], "stock")
        write(exit_of(trace + 100, PRODUCER, queue))
        consume(trace + 100, 4, "a")
        consume(trace + 100, 3, "b")
        time.sleep(0.2)
    world.await_trace(239)
    time.sleep(5)
    write(exit_of(1, CLIENT, answered | {"server.address": "10.0.0.5"}, failed=True) + exit_of(2, PRODUCER, queue))
    consume(2, 4, "a")
    # Only a window with something in it saves the tables.
    for trace in range(400, 408):
        write([span(trace, 1, 0, SERVER)])
        time.sleep(1)


def unanswered(world: World) -> None:
    """From version 14: a file whose traces have calls that the rules of the versions judge differently."""
    call = {"http.request.method": "GET", "server.address": "bank"}
    shapes = [{"error.type": "ConnectTimeout"}, {"http.response.status_code": "503"}, {"error.type": "timeout"}]
    world.append(0, request(exception(1)) + b"\n")
    world.start(f"up --run-dir run --streams streams --follow --input otlp-json --reach-time 300ms --hold 2s {NODES}")
    for trace in range(2, 14):
        world.append(0, request(exit_of(trace, CLIENT, call | shapes[trace % 3], failed=True)) + b"\n")
        time.sleep(0.5)
    time.sleep(5)
    for trace in [20, 21]:
        world.append(0, request(exception(trace)) + b"\n")
        world.await_trace(trace)


def tenants(world: World) -> None:
    """From version 15: an exporter that has set traces aside, one that has chosen some, and a trace that took its sampled spans."""
    (world.root / "printed/policies.yaml").write_text(POLICIES)
    world.receive("--reach-time 300ms --lookback 3s --hold 2s --policies printed/policies.yaml")
    world.send([span(9, 1, 0, SERVER)], "gold", "taken")
    world.await_trace(9, "--class sampled")
    for trace in [1, 2]:
        world.send(exception(trace), tenant="refused")
        world.send(exception(trace + 2), "chosen", "accepted")
        world.send(exception(trace + 4), tenant="accepted")
    for trace in range(100, 112):
        world.send([span(trace, 1, 0, SERVER)])
        time.sleep(1)
    world.send([span(9, 2, 1, INTERNAL, failed=True)], "gold", "taken")
    world.await_trace(9)
    world.export("--name backend --tenant-header X-Scope-OrgID", seconds=20)
    world.export('--name chosen --where resource.attributes["service.name"]=="chosen"')
    (world.root / "printed/sampled").write_bytes(world.run("cat --format items --class sampled").stdout)


def rotate(world: World, flags: str) -> None:
    """Both files are renamed twice, and once more after the kill. Each time, the cluster had read all but their last lines."""

    def rename(number: int) -> None:
        for path in list(world.root.glob("streams/*.log")):
            path.rename(f"{path}-2025010{number}")

    write_lines(world, range(1, 26))
    world.start(f"up --run-dir run --streams streams --follow {flags} {NODES}")
    for number in [1, 2]:
        world.await_trace(number * 25 // 3 * 3 - 15)
        rename(number)
        write_lines(world, range(number * 25 + 1, number * 25 + 26))
    world.await_trace(60)
    world.kill()
    write_lines(world, range(76, 86))
    rename(3)
    write_lines(world, range(86, 101))


def rotated(world: World) -> None:
    """From version 15: as `lines`, in rotated files."""
    rotate(world, "--reach 10")


def rotated_in_time(world: World) -> None:
    """From version 15: the same with a reach in time."""
    rotate(world, "--reach-time 300ms --lookback 10m")


def ended(world: World) -> None:
    """Files of lines that were read to their end, with an error rule."""
    write_lines(world, range(7, 41))
    world.append(0, line(41, 1, "code=503"))
    world.run(f"up --run-dir run --streams streams --reach 10 --error-rule code>=500 {NODES}")


def unfinished(world: World) -> None:
    """A backlog whose last window lacks its last part, as when an assembler was killed."""
    for trace in range(2, 6002):
        world.append(trace % 2, line(trace // 2, 1, "error=1&filler=" + "x" * 20_000))
    world.start(f"up --run-dir run --streams streams --follow --reach 2 {NODES} --memory 4GB")
    world.await_trace(2990)
    world.kill()
    last = max(world.root.glob("store/windows/*/*-1.part"))
    for path in world.root.glob("store/windows/*/*"):
        if path.name >= last.name and path.name != f"{last.name[:10]}.plan":
            path.unlink()


def json_in_time(world: World) -> None:
    """A file of OTLP JSON with a late record, and a trace whose error has not been read."""

    def write(spans: list[Span]) -> None:
        world.append(0, request(spans) + b"\n")

    write(exception(1) + exception(2) + [span(2, 2, 1, INTERNAL), span(20, 2, 1, INTERNAL)])
    world.start(f"up --run-dir run --streams streams --follow --input otlp-json --reach-time 300ms {NODES}")
    world.await_trace(2)
    write([span(1, 2, 1, INTERNAL)])
    world.await_trace(1, "--late")
    world.kill()
    write(exception(20))


def late_lines(world: World) -> None:
    """As `lines_in_time`, with flags that every version has, and with a late line that has not been read."""
    write_lines(world, range(7, 41))
    world.start(f"up --run-dir run --streams streams --follow --reach-time 300ms {NODES}")
    world.await_trace(39)
    world.append(0, line(9, 3, "late=1"))
    world.await_trace(9, "--late")
    world.kill()
    world.append(0, line(12, 3, "late=1"))
    write_lines(world, range(41, 101))


def ahead(world: World) -> None:
    """A trace that version 5 has released with a line from a block that it had yet to own."""
    world.append(0, line(1, 1, "error=1"))
    world.start(f"up --run-dir run --streams streams --follow --reach-time 6s {NODES}")
    time.sleep(4.5)
    world.append(0, line(1, 2, "error=0"))
    world.await_trace(1)
    world.kill()
    world.append(0, line(1, 3, "late=1"))


def dropped(world: World) -> None:
    """As `short_log`. The log has also dropped a span of trace 12, which is held since, and one of the healthy trace 20."""
    world.receive("--reach-time 300ms --lookback 10m --hold 10m --log-size 1MB")
    world.send(timeout(10) + exception(1) + [span(12, 4, 1, INTERNAL), span(20, 2, 1, INTERNAL)])
    overflow_log(world)
    world.send(timeout(12) + exception(2))
    world.await_trace(2)


def changed_rules(world: World) -> None:
    """Trace 10 is held for a rule that was removed since, and trace 11 came before its rule. A last change is not in force yet."""

    def coded(trace: int, parent: int, code: str) -> Span:
        return span(trace, 2, parent, INTERNAL) | {"attributes": [attribute("code", code)]}

    world.receive("--reach-time 300ms --lookback 10m --hold 10m --error-rule code=a")
    world.send([coded(10, 1, "a"), coded(11, 0, "b"), *exception(1)])
    world.await_trace(1)
    world.run("reconfigure --error-rule code=b").check_returncode()
    world.send([coded(12, 0, "a"), coded(2, 0, "b")])
    world.await_trace(2)
    world.kill()
    world.run("reconfigure --error-rule code=b --error-rule code=c").check_returncode()


def other_matches(world: World) -> None:
    """Each trace has a first line that only a removed rule matches, or only later releases' reading of a rule."""
    earlier = ["http.response.status_code=503", "code=a"]
    for trace in range(1, 61):
        world.append(0, line(trace + 8, 1, earlier[trace % 2]))
        world.append(1, line(trace, 2, "error=1"))
    flags = "--reach 10 --error-rule http.status_code>=500 --error-rule code=a"
    world.start(f"up --run-dir run --streams streams --follow {flags} {NODES}")
    world.await_trace(40)
    world.kill()
    # Later windows have output the remaining traces early.
    first = min(world.root.glob("store/windows/*/*.part")).name[:10]
    for path in world.root.glob("store/windows/*/*"):
        if path.name[:10] > first:
            path.unlink()
    # Version 1 cannot change its rules.
    world.run("reconfigure --error-rule http.status_code>=500")
    # Half of these fail only by the removed rule.
    for trace in range(61, 69):
        world.append(1, line(trace, 2, f"error={1 - trace % 2}"))
    world.finish_a_copy(flags)


def freed(world: World) -> None:
    """The last window lacks its parts, and the files are freed as far as `etg positions` allows."""
    write_lines(world, range(7, 101))
    world.start(f"up --run-dir run --streams streams --follow --reach 10 {NODES}")
    for start in range(101, 401, 100):
        world.await_trace((start - 20) // 3 * 3)
        time.sleep(3)
        last = max(world.root.glob("store/windows/*/*.plan")).stem
        write_lines(world, range(start, start + 100))
    world.await_trace(381)
    world.kill()
    for path in world.root.glob("store/windows/*/*"):
        if path.name >= last and path.name != f"{last}.plan":
            path.unlink()
    for row in map(json.loads, world.run("positions --json").stdout.splitlines()):
        with open(world.root / "streams" / row["stream"], "r+b") as file:
            file.write(bytes(row["needed_from"]["offset"]))
    world.finish_a_copy("--reach 10")


def given_up(world: World) -> None:
    """As `ended`, but its part was damaged and given up."""
    ended(world)
    min(world.root.glob("store/windows/*/*.part")).write_bytes(b"damaged")
    for path in world.root.glob("streams/*.log"):
        path.write_bytes(bytes(8) + path.read_bytes()[8:])
    world.run("accept-gap --streams streams --yes").check_returncode()


# Those that open in place, and are made by default. The others are for `etg migrate`.
ALL = [requests, gap, outage, learned, short_log, lines, lines_in_time, exposed, told, sampled, sampled_short_log]
ALL += [sharded, lessons, unanswered, tenants, rotated, rotated_in_time]
TO_MIGRATE = [ended, unfinished, json_in_time, late_lines, ahead, dropped, changed_rules, other_matches, freed, given_up]
STORES = {it.__name__: it for it in ALL + TO_MIGRATE}


def make(name: str) -> None:
    with tempfile.TemporaryDirectory(dir="/tmp") as root:
        world = World(Path(sys.argv[1]).resolve(), Path(root))
        try:
            STORES[name](world)
        finally:
            world.kill()
        world.archive(Path(sys.argv[2], f"{name}.tar.gz"))


if __name__ == "__main__":
    with ThreadPoolExecutor(len(STORES)) as pool:
        list(pool.map(make, sys.argv[3:] or [it.__name__ for it in ALL]))
