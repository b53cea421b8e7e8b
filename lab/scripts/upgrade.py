#!/usr/bin/env python3
"""Upgrades a cluster under load, one node at a time, and checks every trace: upgrade.py OLD NEW ROLE..

OLD and NEW are two programs. The ROLEs give the order, as in `collector assembler receiver`, and each names two
nodes. With --all, the nodes are instead all stopped, all killed, or killed and started again on a migrated store. Every failing
trace must come out once and whole. Senders use the receivers that are ready, as behind a load balancer, and retry until they are
acknowledged. While nodes are replaced one at a time, no request may need a retry. It exits with 1 otherwise.
"""

import argparse
import http.client
import json
import random
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter
from pathlib import Path

TRACES_PER_TICK, TICK_SECONDS = 200, 0.1
SPANS = 5
# Every tenth trace fails. Every fiftieth has a callee that ends 12 s after its call has timed out, and so is held.
FAILING, HELD, CALLEE_TICKS = 10, 50, 120


def free_address() -> str:
    with socket.create_server(("127.0.0.1", 0)) as server:
        return f"127.0.0.1:{server.getsockname()[1]}"


def span(trace: int, number: int) -> dict[str, object]:
    """Span 1 is the root, 2 its call, 3 the callee, and the others are work within the root."""
    now, call = time.time_ns(), {"http.request.method": "GET", "server.address": "seats"} if number == 2 else {}
    return {
        "traceId": f"{trace:032x}",
        "spanId": f"{number:016x}",
        "parentSpanId": "" if number == 1 else f"{2 if number == 3 else 1:016x}",
        "name": str(number),
        "kind": {1: 2, 2: 3, 3: 2}.get(number, 1),
        "startTimeUnixNano": str(now - 1_000_000_000),
        "endTimeUnixNano": str(now),
        "attributes": [{"key": key, "value": {"stringValue": value}} for key, value in call.items()],
        "status": {"code": 2 if number == 2 and trace % FAILING == 0 else 0},
    }


def call(address: str, path: str, body: str | None = None) -> bool:
    connection = http.client.HTTPConnection(address, timeout=10)
    try:
        connection.request("POST" if body else "GET", path, body, {"Content-Type": "application/json"})
        return connection.getresponse().status == 200
    except (OSError, http.client.HTTPException):
        return False
    finally:
        connection.close()


class Balancer(threading.Thread):
    """Knows which receivers are ready, and counts the attempts that none has acknowledged."""

    def __init__(self, health_checks: dict[str, str]) -> None:
        super().__init__(daemon=True)
        self.health_checks = health_checks
        self.ready: list[str] = []
        self.refusals: list[float] = []

    def run(self) -> None:
        while True:
            self.ready = [receiver for receiver, check in self.health_checks.items() if call(check, "/readyz")]
            time.sleep(0.2)

    def deliver(self, spans: list[dict[str, object]]) -> None:
        body = json.dumps({"resourceSpans": [{"scopeSpans": [{"spans": spans}]}]})
        while not call(random.choice(self.ready or list(self.health_checks)), "/v1/traces", body):
            self.refusals.append(time.monotonic())
            time.sleep(0.2)


class Traffic(threading.Thread):
    """Begins traces until it is told to stop. A trace's spans are sent half a second apart, to any receiver."""

    def __init__(self, balancer: Balancer) -> None:
        super().__init__(daemon=True)
        self.balancer, self.traces, self.stop = balancer, 0, threading.Event()

    def run(self) -> None:
        due: dict[int, list[tuple[int, int]]] = {}
        requests, tick, started = [], 0, time.monotonic()
        while due or not self.stop.is_set():
            for _ in range(0 if self.stop.is_set() else TRACES_PER_TICK):
                self.traces += 1
                for number in range(1, SPANS + 1):
                    delay = CALLEE_TICKS if number == 3 and self.traces % HELD == 0 else 5 * number
                    due.setdefault(tick + delay, []).append((self.traces, number))
            spans = [span(*it) for it in due.pop(tick, [])]
            requests.append(threading.Thread(target=self.balancer.deliver, args=(spans,), daemon=True))
            requests[-1].start()
            tick += 1
            time.sleep(max(0, started + tick * TICK_SECONDS - time.monotonic()))
        for request in requests:
            request.join()


class Cluster:
    """Two nodes of each role, started by hand. A node that exits is started again, as under systemd."""

    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.addresses = {role: [free_address(), free_address()] for role in ["collector", "assembler", "receiver"]}
        self.metrics = {address: free_address() for pair in self.addresses.values() for address in pair}
        self.nodes: dict[tuple[str, int], tuple[str, subprocess.Popen[bytes]]] = {}

    def start(self, program: str, role: str, number: int) -> None:
        address = self.addresses[role][number]
        lists = " ".join(f"--{it}s {','.join(self.addresses[it])}" for it in ["collector", "assembler"])
        flags = {
            "collector": f"--listen {address}",
            "assembler": f"--listen {address} --id {number} {lists}",
            "receiver": f"--listen-otlp {address} --id {number}",
        }[role]
        command = [program, role, *flags.split(), "--store", "store", "--drain", "8s", "--metrics", self.metrics[address]]
        with open(self.folder / f"{role}-{number}.log", "ab") as log:
            self.nodes[role, number] = program, subprocess.Popen(command, cwd=self.folder, stderr=log)

    def supervise(self, seconds: float) -> None:
        for _ in range(int(seconds)):
            time.sleep(1)
            for (role, number), (program, process) in list(self.nodes.items()):
                if process.poll() is not None:
                    self.start(program, role, number)

    def replace(self, program: str, roles: list[str]) -> None:
        for role, number in [(role, number) for role in roles for number in (0, 1)]:
            self.nodes[role, number][1].terminate()
            self.nodes[role, number][1].wait()
            self.start(program, role, number)
            while not call(self.metrics[self.addresses[role][number]], "/readyz"):
                self.supervise(1)
            self.supervise(5)

    def replace_all(self, program: str, how: str) -> None:
        for _, process in self.nodes.values():
            process.send_signal(signal.SIGTERM if how == "stop" else signal.SIGKILL)
        for _, process in self.nodes.values():
            process.wait()
        if how == "migrate":
            (self.folder / "store").rename(self.folder / "old")
            migrated = self.run(program, "migrate --from old")
            print(migrated.stdout + migrated.stderr, end="")
            migrated.check_returncode()
        for role, number in list(self.nodes):
            self.start(program, role, number)

    def run(self, program: str, arguments: str) -> subprocess.CompletedProcess[str]:
        command = [program, *arguments.split(), "--store", "store"]
        return subprocess.run(command, cwd=self.folder, capture_output=True, text=True, check=False)


def judge(cluster: Cluster, program: str, traces: int) -> bool:
    """Waits until all failing traces are out, or for five minutes, and says what is wrong with the output."""
    expected = Counter((it, *map(str, range(1, SPANS + 1))) for it in range(FAILING, traces + 1, FAILING))
    for _ in range(60):
        cluster.supervise(5)
        printed = cluster.run(program, "cat --format lines")
        output = [[line.split("|") for line in it.splitlines()] for it in printed.stdout.split("\n\n") if it]
        if len(output) >= len(expected):
            break
    found = Counter((int(spans[0][0], 16), *sorted(it[6] for it in spans)) for spans in output)
    marks = Counter(it.split("incomplete: ")[1] for it in printed.stderr.splitlines() if "incomplete: " in it)
    print(f"{traces * SPANS} spans, {len(expected)} failing traces; marks: {dict(marks)}")
    print(f"missing or cut short: {(expected - found).total()}; wrong or doubled: {(found - expected).total()}")
    return found == expected


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("programs", nargs=2, type=lambda it: str(Path(it).resolve()))
    parser.add_argument("roles", nargs=3, choices=["collector", "assembler", "receiver"])
    parser.add_argument("--all", choices=["stop", "kill", "migrate"])
    arguments = parser.parse_args()
    old, new = arguments.programs
    cluster = Cluster(Path(tempfile.mkdtemp(prefix="etg-upgrade-")))
    print(f"the store and the logs are in {cluster.folder}")
    cluster.run(old, "init --request-log").check_returncode()
    balancer = Balancer({it: cluster.metrics[it] for it in cluster.addresses["receiver"]})
    traffic = Traffic(balancer)
    try:
        for role in cluster.addresses:
            for number in (0, 1):
                cluster.start(old, role, number)
        balancer.start()
        while len(balancer.ready) < 2:
            cluster.supervise(1)
        traffic.start()
        cluster.supervise(25)
        if arguments.all:
            cluster.replace_all(new, arguments.all)
        else:
            cluster.replace(new, arguments.roles)
        cluster.supervise(20)
        # From version 14 or earlier, only the command raises the version. From a later one, it has nothing left to do.
        finalised = cluster.run(new, "upgrade")
        is_raised = any(it in finalised.stdout for it in ["already", *(f"had version {it}," for it in range(10, 15))])
        print(finalised.stdout + finalised.stderr, end="")
        cluster.supervise(10)
        traffic.stop.set()
        traffic.join()
        print(f"attempts that were refused: {len(balancer.refusals)}")
        is_intake_kept = arguments.all or not balancer.refusals
        return 0 if judge(cluster, new, traffic.traces) and is_intake_kept and is_raised else 1
    finally:
        for _, process in cluster.nodes.values():
            process.kill()


if __name__ == "__main__":
    sys.exit(main())
