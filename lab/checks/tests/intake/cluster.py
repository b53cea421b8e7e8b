"""A cluster of separate processes, each in a network namespace of its own, and senders that record what they send."""

import atexit
import http.client
import os
import random
import re
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

from harness import CACHE, ETG, SCRATCH, background, give_up, listens, now, option, peak_bytes, until

HUB = "10.9.0.1"


def sh(line):
    return subprocess.run(line, shell=True, check=True)


class Node:
    listens_on = None  # the address for OTLP, if not its own

    def __init__(self, cluster, role, number, *flags):
        self.cluster, self.role, self.number, self.flags = cluster, role, number, list(flags)
        self.name, self.process, self.peak, self.exits = f"{role}{number}", None, 0, []
        last = {"receiver": 10, "collector": 100, "assembler": 200}[role] + number
        self.ip, self.link = f"10.9.0.{last}", f"veth{last}"
        self.holder = subprocess.Popen(["unshare", "--net", "sleep", "infinity"])
        until(lambda: os.readlink(f"/proc/{self.holder.pid}/ns/net") != os.readlink("/proc/self/ns/net"), 10)
        self.inside = ["nsenter", f"--net=/proc/{self.holder.pid}/ns/net"]
        sh(
            f"ip link add name {self.link} type veth peer name eth0 netns {self.holder.pid} && ip link set {self.link} master hub up && "
            f"{' '.join(self.inside)} sh -c 'ip link set lo up; ip addr add {self.ip}/24 dev eth0; ip link set eth0 up'"
        )
        self.tmp, self.log = cluster.folder / f"tmp-{self.name}", SCRATCH / f"{self.name}.log"
        atexit.register(lambda: (self.kill(), self.holder.kill()))

    def start(self):
        shutil.rmtree(self.tmp, ignore_errors=True)  # it always comes back with an empty disk
        self.tmp.mkdir()
        own = {
            "receiver": ["--listen-otlp", f"{self.listens_on or self.ip}:4317"]
            + ([] if "--id" in self.flags else ["--id", str(self.number)]),
            "collector": ["--listen", f"{self.ip}:7400"],
            "assembler": ["--listen", f"{self.ip}:7400", "--id", str(self.number), *self.cluster.lists],
        }[self.role]
        command = [ETG, self.role, "--store", self.cluster.store, "--no-tls", "--metrics", f"{self.ip}:7480", *own, *self.flags]
        with open(self.log, "ab") as log:
            self.process = subprocess.Popen(
                self.inside + command, stdout=log, stderr=log, env={**self.cluster.env, "TMPDIR": str(self.tmp)}
            )
        return self

    def is_running(self):
        return self.process is not None and self.process.poll() is None

    def signal(self, number):
        if self.is_running():
            try:
                self.peak = max(self.peak, peak_bytes(self.process.pid))
            except (OSError, IndexError):
                pass
            self.process.send_signal(number)

    def kill(self):
        self.signal(signal.SIGKILL)
        self.process and self.process.wait()

    def cut(self, is_cut=True):
        sh(f"ip link set {self.link} {'nomaster' if is_cut else 'master hub'}")

    def drop(self, *rules):
        """Drops the packets that match these rules, each `in ...` or `out ...`. Without any, it heals."""
        lines = ["flush ruleset", "add table ip f"] + [
            f"add chain ip f c{it} {{ type filter hook {it}put priority 0; }}" for it in ("in", "out")
        ]
        subprocess.run(
            [*self.inside, "nft", "-f", "-"], input="\n".join(lines + [f"add rule ip f c{it} drop" for it in rules]).encode(), check=True
        )

    def get(self, path):
        try:
            connection = http.client.HTTPConnection(self.ip, 7480, timeout=2)
            connection.request("GET", path)
            reply = connection.getresponse()
            return reply.status, reply.read().decode()
        except OSError:
            return 0, ""

    def is_ready(self):
        return self.get("/readyz")[0] == 200


class Cluster:
    def __init__(
        self, receivers=2, collectors=1, assemblers=1, bucket=False, settings=(), flags=None, folder=None, start=True, faulty=False
    ):
        if flags is None:
            flags = {}
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
        self.folder = SCRATCH / "cluster"
        shutil.rmtree(self.folder, ignore_errors=True)
        self.folder.mkdir()
        sh(f"ip link add name hub type bridge && ip addr add {HUB}/24 dev hub && ip link set hub up")
        self.env = {
            **os.environ,
            "TMPDIR": str(self.folder),
            "AWS_ENDPOINT": f"http://{HUB}:7070",
            "AWS_ALLOW_HTTP": "true",
            "AWS_REGION": "us-east-1",
            "AWS_ACCESS_KEY_ID": "made-up",
            "AWS_SECRET_ACCESS_KEY": "made-up-too",
        }
        self.store, self.files, self.others = str(folder or self.folder / "store"), Path(folder or self.folder / "store"), []
        atexit.register(lambda: [it.kill() for it in self.others])
        if bucket:
            (self.folder / "s3/traces").mkdir(parents=True)
            self.store, self.files, port = "s3://traces/etg", self.folder / "s3/traces/etg", 7071 if faulty else 7070
            self.bucket = subprocess.Popen(
                [
                    CACHE / "versitygw",
                    "--access",
                    "made-up",
                    "--secret",
                    "made-up-too",
                    "--port",
                    f":{port}",
                    "--quiet",
                    "posix",
                    self.folder / "s3",
                ],
                stdout=subprocess.DEVNULL,
                stderr=subprocess.DEVNULL,
            )
            self.others.append(self.bucket)
            if faulty:
                self.others.append(subprocess.Popen([sys.executable, Path(__file__).with_name("flaky.py"), self.folder / "flaky"]))
            until(lambda: listens(port) and listens(7070), 20)
        self.reader_env = {**self.env, "AWS_ENDPOINT": f"http://{HUB}:7071"} if faulty else self.env
        code, _, errors = self.etg("init", "--request-log", *settings)
        code == 0 or give_up(errors)

        def make(role, count):
            return [Node(self, role, it, *flags.get(role, ())) for it in range(count)]

        self.receivers, self.collectors, self.assemblers = (
            make("receiver", receivers),
            make("collector", collectors),
            make("assembler", assemblers),
        )
        self.nodes = self.receivers + self.collectors + self.assemblers
        self.lists = [
            word for name in ("collectors", "assemblers") for word in (f"--{name}", ",".join(f"{it.ip}:7400" for it in getattr(self, name)))
        ]
        if start:
            self.start(self.nodes)

    def start(self, nodes):
        [it.start() for it in nodes]
        until(lambda: all(it.is_ready() for it in nodes), 60) or give_up("the nodes are not ready", self.problems())

    def etg(self, *words, timeout=180):
        done = subprocess.run(
            [ETG, *words, "--store", self.store], capture_output=True, timeout=timeout, env=self.reader_env, stdin=subprocess.DEVNULL
        )
        return done.returncode, done.stdout, done.stderr.decode(errors="replace")

    def status(self):
        return " ".join(self.etg("status")[1].decode().split("\n\n")[0].split())[:400]

    def problems(self, count=4):
        def lines(node):
            return (
                [it[:240] for it in node.log.read_text(errors="replace").split("\n") if re.search("WARN|ERROR|panic|rror:", it)]
                if node.log.exists()
                else []
            )

        return "".join(f"\n  {node.name}: {line}" for node in self.nodes for line in lines(node)[-count:])

    def follow(self):
        """Returns a map, which fills with the time at which each trace was printed."""
        seen = {}

        def read():
            while True:
                cat = subprocess.Popen(
                    [ETG, "cat", "--follow", "--format", "lines", "--store", self.store],
                    stdout=subprocess.PIPE,
                    stderr=subprocess.DEVNULL,
                    env=self.reader_env,
                )
                self.others.append(cat)
                [seen.setdefault(line[:32].decode(), now()) for line in cat.stdout if len(line) > 32]
                time.sleep(1)

        background(read)
        return seen

    def read(self, *words):
        """What `etg cat` prints, as a list of traces that are lists of stored spans, and the marks by trace ID."""
        code, out, errors = self.etg("cat", "--format", "items", *words)
        traces, spans, at = [], [], 0
        while at < len(out):
            length = int.from_bytes(out[at : at + 4], "big")
            spans.append(out[at + 4 : at + 4 + length]) if length else (traces.append(spans), spans := [])
            at += 4 + length
        marks = {found[0]: line for line in errors.split("\n") if "incomplete" in line and (found := re.search("[0-9a-f]{32}", line))}
        self.read_error = errors[-400:] if code else ""
        return traces, marks


def fields(data):
    at = 0

    def number():
        nonlocal at
        value = shift = 0
        while True:
            value, shift, at = value | (data[at] & 127) << shift, shift + 7, at + 1
            if data[at - 1] < 128:
                return value

    while at < len(data):
        key = number()
        if key & 7 == 0:
            yield key >> 3, number()
        else:
            length = number() if key & 7 == 2 else 8 if key & 7 == 1 else 4
            yield key >> 3, data[at : at + length]
            at += length


def facts(item):
    """The trace ID in hex, the span's ID, its start and its name."""
    span = dict(fields(dict(fields(dict(fields(dict(fields(item))[1]))[2]))[2]))
    return span[1].hex(), span[2], int.from_bytes(span.get(7, b""), "little"), span.get(5, b"").decode(errors="replace")


def names(cluster, *words):
    """For each trace ID, the names of the spans that `etg cat` prints; and the marks."""
    traces, marks = cluster.read(*words)
    found = {}
    [found.setdefault(facts(item)[0], []).append(facts(item)[3]) for trace in traces for item in trace]
    return found, marks


class Exporter:
    """The sender that crates/senders describes: a try fails within 10 s, and it then rests for 5 s give or take half, and half as long
    again each time.
    It leaves a receiver that has failed for the next of its list, and returns to one that has refused it."""

    def __init__(self, addresses, timeout=10, jitter=(0.5, 1.5)):
        self.addresses, self.at, self.timeout, self.jitter, self.idle, self.tries = list(addresses), 0, timeout, jitter, [], []

    def post(self, body, headers=None):
        if headers is None:
            headers = {}
        at = self.at
        address = self.addresses[at % len(self.addresses)]
        while True:
            try:
                connection, is_old = self.idle.pop(), True
            except IndexError:
                connection, is_old = http.client.HTTPConnection(address, 4317, timeout=self.timeout), False
            if connection.host != address:
                connection.close()
                continue
            try:
                began = now()
                connection.request("POST", "/v1/traces", body, {"Content-Type": "application/x-protobuf", **headers})
                reply = connection.getresponse()
                self.reply = reply.read()
                self.tries.append(
                    (
                        began,
                        now(),
                        address,
                        reply.status,
                        reply.headers.get("Retry-After"),
                        self.reply[-60:] if reply.status != 200 else b"",
                    )
                )
                if reply.will_close or b"cannot write" in self.reply:
                    connection.close()
                    self.at = at + 1 if self.at == at else self.at
                else:
                    self.idle.append(connection)
                return reply.status
            except (OSError, http.client.HTTPException) as error:
                connection.close()
                if is_old and isinstance(error, (ConnectionError, http.client.RemoteDisconnected)) and now() - began < 0.2:
                    continue  # as HTTP clients do with an idle connection that was closed
                self.tries.append((began, now(), address, 0, None, repr(error)[:40]))
                self.at = at + 1 if self.at == at else self.at
                return 0

    def deliver(self, body, headers=None, patience=900):
        if headers is None:
            headers = {}
        deadline, rest = now() + patience, 5
        while (status := self.post(body, headers)) in (0, 503) and now() < deadline:
            time.sleep(rest * random.uniform(*self.jitter))
            rest = min(30, rest * 1.5)
        return status == 200


def start_collector(cluster, receiver, protocol, queue=1000):
    """A real Collector with its defaults, which takes HTTP on 127.0.0.1:4318. Returns its log."""
    endpoint, log = f"endpoint: 'http://{receiver.ip}:4317'" + ", tls: {insecure: true}" * (protocol == "grpc"), SCRATCH / "collector.log"
    endpoint += ", keepalive: {max_idle_conns_per_host: 50}" * option("keep_connections", 0)
    (cluster.folder / "collector.yaml").write_text(f"""
receivers: {{otlp: {{protocols: {{http: {{endpoint: '127.0.0.1:4318'}}}}}}}}
exporters: {{otlp_{protocol}: {{{endpoint}, sending_queue: {{queue_size: {queue}}}}}}}
service: {{telemetry: {{metrics: {{level: none}}}}, pipelines: {{traces: {{receivers: [otlp], exporters: [otlp_{protocol}]}}}}}}
""")
    cluster.others.append(subprocess.Popen([CACHE / "check-otelcol", "--config", cluster.folder / "collector.yaml"], stderr=open(log, "w")))
    until(lambda: listens(4318), 30) or give_up("no Collector", log.read_text()[-500:])
    return log
