"""Services -> real Collectors with queues -> HAProxy or nginx with the files of deploy/senders -> receivers. Records all, and checks the
record."""

import collections
import itertools
import json
import os
import queue
import random
import shutil
import signal
import subprocess
import time
from pathlib import Path

from cluster import Cluster, Node, facts, sh
from harness import (
    CACHE,
    SCRATCH,
    SERVER,
    Sender,
    background,
    give_up,
    listens,
    new_trace,
    now,
    option,
    request,
    say,
    sleep_until,
    span,
    until,
)

DEBS = CACHE / "balancers"
SENDERS = Path(__file__).resolve().parents[4] / "deploy/senders"


def program(name):
    return shutil.which(name) or str(DEBS / "usr/sbin" / name)


LAG = option("lag", 4.5)  # an SDK exports each span up to 5 s after its end
TOKEN = "made-up-token-0123456789"


class Host(Node):
    """A machine of its own for a balancer."""

    def __init__(self, cluster, number):
        super().__init__(cluster, "receiver", 50 + number)
        self.name, self.log = f"balancer{number}", SCRATCH / f"balancer{number}.log"

    def start(self):
        self.process = subprocess.Popen(
            self.inside + self.command,
            stdout=open(self.log, "a"),
            stderr=subprocess.STDOUT,
            env={**os.environ, "LD_LIBRARY_PATH": str(DEBS / "usr/lib/x86_64-linux-gnu")},
        )


class Rig:
    def __init__(
        self,
        lb="haproxy",
        senders=("grpc", "http", "grpc-shipped", "http-shipped"),
        tls=False,
        settings=None,
        nodes=(2, 1, 1),
        bucket=False,
        rate=20,
        pad=0,
        tick=0.25,
        flags=None,
        folder=None,
        more=(),
    ):
        if flags is None:
            flags = {}
        settings = {"haproxy": ["--failover", "10s"], "nginx": ["--sender-retry", "3s"], "none": []}[lb] if settings is None else settings
        flags = {role: list(flags.get(role, [])) for role in ("receiver", "collector", "assembler")}
        if tls:
            sh(
                f"cd {SCRATCH} && openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout k.pem -out c.pem "
                "-subj /CN=etg -addext subjectAltName=IP:10.9.0.60,IP:10.9.0.10,IP:10.9.0.11 -days 2 2>/dev/null; "
                f"echo {TOKEN} > token"
            )
            flags["receiver"] += [
                "--otlp-cert",
                f"{SCRATCH}/c.pem",
                "--otlp-key",
                f"{SCRATCH}/k.pem",
                "--otlp-token-file",
                f"{SCRATCH}/token",
            ]
        self.cluster = c = Cluster(*nodes, bucket=bucket, faulty=bucket == 2, settings=[*settings, *more], flags=flags, folder=folder)
        self.seen, self.lb, self.rate, self.pad, self.tick = c.follow(), Host(c, 0), rate, pad, tick
        if lb != "none":
            text = (SENDERS / {"haproxy": "haproxy.cfg", "nginx": "nginx.conf"}[lb]).read_text()
            text = "".join(
                "".join(line.replace("receiver-0.internal", it.ip).replace("receiver-0", it.name) for it in c.receivers)
                if "receiver-0" in line
                else line
                for line in text.splitlines(True)
                if "receiver-1" not in line
            )
            config = SCRATCH / "balancer.conf"
            if lb == "nginx":
                temps = "".join(f"{it}_temp_path {SCRATCH}/ng;" for it in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
                text = f"daemon off; master_process off; pid {SCRATCH}/ng.pid; error_log stderr;\n" + text.replace(
                    "127.0.0.1:4318", "4317"
                ).replace("access_log off;", "access_log off;" + temps)
            config.write_text(text)
            self.lb.command = [program(lb), *(["-f"] if lb == "haproxy" else ["-e", "stderr", "-c"]), str(config)]
            self.lb.start()
            time.sleep(1)
        self.kinds, self.logs, self.otels = senders, [], []
        for n, kind in enumerate(senders):
            ip = c.receivers[n % len(c.receivers)].ip if lb == "none" else self.lb.ip
            it = {"endpoint": f"http{'s' * tls}://{ip}:4317", "sending_queue": {"queue_size": 1000}}
            if tls:
                it.update(tls={"ca_file": f"{SCRATCH}/c.pem"}, headers={"authorization": "Bearer " + TOKEN})
            elif "grpc" in kind:
                it["tls"] = {"insecure": True}
            if "shipped" in kind:
                it.update(
                    timeout="3s",
                    retry_on_failure=dict(initial_interval="200ms", max_interval="1s", max_elapsed_time="1h"),
                    sending_queue={"block_on_overflow": True},
                )
                if "grpc" in kind:
                    it["keepalive"] = dict(time="10s", timeout="2s", permit_without_stream=True)
            name = "otlp_" + kind[:4]
            (SCRATCH / f"otel{n}.yaml").write_text(
                json.dumps(
                    dict(
                        receivers={"otlp": {"protocols": {"http": {"endpoint": f"127.0.0.1:{5000 + n}"}}}},
                        exporters={name: it},
                        service=dict(
                            telemetry={"metrics": {"level": "none"}}, pipelines={"traces": dict(receivers=["otlp"], exporters=[name])}
                        ),
                    )
                )
            )
            self.logs.append(SCRATCH / f"otel{n}.log")
            self.otels.append(
                subprocess.Popen(
                    [CACHE / "check-otelcol", "--config", SCRATCH / f"otel{n}.yaml"],
                    stderr=open(self.logs[-1], "w"),
                    env={**os.environ, "GOMAXPROCS": "2"},
                )
            )
        c.others += self.otels
        until(lambda: all(listens(5000 + n) for n in range(len(senders))), 40) or give_up("no Collector", self.logs[0].read_text()[-500:])
        self.traces, self.boxes, self.is_on, self.taken, self.unsure, self.reads = {}, [queue.Queue() for _ in senders], True, {}, set(), []
        background(self.produce), [background(self.export, n) for n in range(len(senders))]
        say("load begins")

    def add(self, trace, n, **how):
        id = how.pop("id", None) or random.randbytes(8)
        it = self.traces.setdefault(trace.hex(), dict(at=now(), fails=False, spans={}))
        due = now() + how.pop("lag", random.choice([0, LAG, random.uniform(0, LAG)]))
        it["spans"][id], it["fails"], it["last"] = n, it["fails"] or how.get("error", False), max(due, it.get("last", 0))
        self.boxes[n].put((id, span(trace, id=id, tags={"pad": random.randbytes(self.pad // 2).hex()} if self.pad else {}, **how), due))
        return id

    def produce(self):
        """A trace has a leaf from each of some services, and a root that ends with them or some seconds later. One in three fails, in
        any one span."""
        began, due = now(), []
        for k in itertools.count():
            sleep_until(began + k / self.rate)
            if self.is_on:
                trace, root, services = new_trace(), random.randbytes(8), random.choices(range(len(self.kinds)), k=random.randint(2, 5))
                failing, seconds = random.randrange(len(services)) if k % 3 == 0 else -1, random.choice([0, 0, 0, 2, 9])
                for place, n in enumerate(services[1:], 1):
                    self.add(trace, n, parent=root, name="leaf", error=place == failing)
                due.append(
                    (
                        now() + seconds,
                        trace,
                        services[0],
                        dict(id=root, name="root", kind=SERVER, error=failing == 0, seconds=seconds + 0.02),
                    )
                )
            at = now()
            [self.add(it[1], it[2], **it[3]) for it in due if it[0] <= at]
            due = [it for it in due if it[0] > at]

    def export(self, n):
        local, held = Sender(5000 + n, timeout=600), []
        while True:
            time.sleep(self.tick * random.uniform(0.5, 1.5))
            held, at = held + [self.boxes[n].get() for _ in range(self.boxes[n].qsize())], now()
            batch, held = [it for it in held if it[2] <= at], [it for it in held if it[2] > at]
            if batch:
                status = local.post(request([it[1] for it in batch], f"service{n}"))
                self.taken.update({it[0]: now() for it in batch}) if status == 200 else self.unsure.update(it[0] for it in batch)

    def snapshot(self):
        self.reads.append([hash(tuple(it)) for it in self.cluster.read()[0]])

    def check(self, seconds=200, settle=12):
        self.is_on, c = False, self.cluster
        time.sleep(11 + LAG)
        failing = {id: it for id, it in self.traces.items() if it["fails"] and not self.unsure & set(it["spans"])}
        until(lambda: time.sleep(0.5) or all(id in self.seen for id in failing), seconds)
        time.sleep(settle)
        (out, marks), (late, _) = c.read(), c.read("--late")
        wrong, got, later = collections.defaultdict(list), {}, collections.defaultdict(list)
        for trace in out:
            rows = [facts(it) for it in trace]
            id = rows[0][0]
            id in got and wrong["twice"].append(id)
            got[id] = [it[1] for it in rows]
            [it[2] for it in rows] == sorted(it[2] for it in rows) and len({it[0] for it in rows}) == 1 or wrong["unsorted"].append(id)
            id in self.traces and self.traces[id]["fails"] and any(b"failed" in it for it in trace) or wrong["no error"].append(id)
        [later[row[0]].append(row[1]) for trace in late for row in map(facts, trace)]
        for id, it in failing.items():
            if id not in got:
                wrong["missing"].append(id)
                continue
            both = got[id] + later.get(id, [])
            len(both) == len(set(both)) or wrong["span twice"].append(id)
            set(both) <= set(it["spans"]) or wrong["strange span"].append(id)
            set(both) >= set(it["spans"]) or wrong["span lost"].append(id)
            set(got[id]) >= set(it["spans"]) or wrong["partial, marked" if id in marks else "partial, unmarked"].append(id)
        final = [hash(tuple(it)) for it in out]
        changed = sum(it != final[: len(it)] for it in self.reads)
        self.waits = {id: self.seen.get(id, now()) - it["last"] for id, it in failing.items()}
        by = collections.defaultdict(list)
        [by[int(failing[id]["last"] // 10) * 10].append(id) for id in failing]
        say(
            "time:longest wait/marked%",
            " ".join(
                f"{at}:{max(map(self.waits.get, ids)):.0f}/{100 * sum(it in marks for it in ids) // len(ids)}"
                for at, ids in sorted(by.items())
            ),
        )
        say("marks", dict(collections.Counter(it.split("incomplete")[1][:70] for it in marks.values())))
        self.dropped = sum(it.read_text().count("Dropping data") for it in self.logs)
        [it.signal(signal.SIGCONT) for it in c.nodes]
        say(
            f"{len(failing)} failing traces; Collectors refused {len(self.unsure)} spans, dropped {self.dropped} requests, retried",
            [it.read_text().count("Will retry") for it in self.logs],
            "peaks",
            [it.peak >> 20 for it in c.nodes],
            c.read_error,
            c.status(),
        )
        for kind, ids in wrong.items():
            known = [it for it in ids if it in self.traces]
            lacking = collections.Counter(
                f"{n}:{self.kinds[n]}" for id in known for s, n in self.traces[id]["spans"].items() if s not in got.get(id, [])
            )
            say(
                kind,
                len(ids),
                "begun at",
                sorted(collections.Counter(int(self.traces[it]["at"] // 5) * 5 for it in known).items()),
                "lacking",
                dict(lacking),
                ids[0],
            )
        wrong.get("partial, unmarked") and say(c.etg("show", wrong["partial, unmarked"][0])[1].decode()[:600])
        self.marks, self.failing, self.got, self.wrong = marks, failing, got, wrong
        return {kind: len(ids) for kind, ids in wrong.items() if ids} | ({"changed": changed} if changed else {})
