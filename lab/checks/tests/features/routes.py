"""Exporters with --class, --where and --tenant-header are killed, paused and divided, while nodes and backends fail.

Each backend must get exactly the spans that docs/forwarding.md gives it. The spans of one trace have different teams and tenants.
With `release=COMMIT`, that release makes the first 25 s of the output, and the exporters start after the swap.
"""

import os
import signal
import subprocess
import time

from connectors.common import CONTROL, Backend, export_otlp, logged, stop
from faults import RELEASE, Cluster, dice, pause
from fleet import PAYMENTS, TENANTS, Queue, Traffic, owed_by_route
from harness import background, free_port, now, option, say
from record import Record


class Route:
    """Two copies of an exporter, and their backend."""

    def __init__(self, name: str, classes: str, has_condition: bool) -> None:
        self.name, self.classes, self.has_condition, self.shares = name, classes, has_condition, 2
        self.fails_until, self.refused_tenant = 0.0, ""
        self.backend = Backend(lambda handler, _: self.answer(handler.headers["X-Scope-OrgID"]))
        self.copies = [self.start(), self.start()]

    def start(self) -> subprocess.Popen[bytes]:
        flags = ["--class", self.classes, "--shares", self.shares, "--tenant-header", "X-Scope-OrgID"]
        return export_otlp(self.backend.url, *flags, *["--where", PAYMENTS] * self.has_condition, log=self.name)

    def answer(self, tenant: str) -> tuple[int, bytes, dict[str, str]] | None:
        is_refused = now() < self.fails_until and self.refused_tenant in ("", tenant)
        return (dice.choice([400, 401, 429, 500, 503]), b"", {}) if is_refused else None

    def chaos(self) -> None:
        while time.sleep(dice.uniform(2, 8)) or now() < end + 30:
            how, place = dice.choice(["kill", "kill", "term", "pause", "divide", "refuse"]), dice.randrange(2)
            say(f"{self.name}: {how}")
            if how == "pause":
                pause([self.copies[place].pid], dice.uniform(1, 12))
            elif how == "refuse":
                self.fails_until, self.refused_tenant = now() + dice.uniform(1, 10), dice.choice(["", *TENANTS.values()])
            else:
                self.shares = min(8, self.shares * 2) if how == "divide" else self.shares
                if how == "term":
                    os.kill(self.copies[place].pid, signal.SIGTERM)
                    time.sleep(3)
                stop(self.copies[place])
                self.copies[place] = self.start()


def judge_tenants(route: Route) -> None:
    for header, spans in route.backend.spans.items():
        for trace_id in {it.trace_id.hex() for _, it in spans}:
            first = outputs["sampled"].get(trace_id) or outputs["error"][trace_id]
            errors = {it.id for it in record.traces[trace_id].spans if it.is_error}
            deciding = next((it for it in first if it[2] in errors), first[0])
            if header != ("none" if RELEASE else TENANTS[traffic.origins[deciding[2]].tenant]):
                record.note(f"sent under another tenant to {route.name}", trace_id, header)


ports, record = [free_port(), free_port()], Record()
listening = [word for it in ports for word in ("--listen-otlp", f"127.0.0.1:{it}")]
cluster = Cluster(
    *listening, "--collectors", 2, "--assemblers", 2, "--keep-slower-than", "2s", "--reach-time", "3s", "--sender-retry", "2s"
)
record.follow()
senders = [Queue(lambda: [f"127.0.0.1:{it}" for it in ports], backoff=0.3) for _ in range(3)]
traffic, end = Traffic(record, senders, slow_share=0.05), now() + option("seconds", 70)
threads = [background(traffic.run, end, 20)]
if RELEASE:
    time.sleep(25)
    cluster.outage(lambda: None)
routes = [Route(f"{it}-{'where' if has else 'any'}", it, has) for it in ["all", "error", "sampled"] for has in [True, False]]
threads += [background(it.chaos) for it in routes if not CONTROL]
CONTROL or cluster.chaos(end + 20, ["collector", "assembler", "assembler"])
for thread in threads:
    thread.join()
for sender in senders:
    sender.bodies.join()
record.await_output(90)
time.sleep(10)
record.judge_store()
outputs = {kind: record.read(kind) for kind in ["error", "sampled"]}
for trace_id in traffic.slow - outputs["error"].keys() - outputs["sampled"].keys():
    record.note("slow and never output", trace_id)
say(f"{len(outputs['sampled'])} were sampled, and {len(outputs['sampled'].keys() & outputs['error'].keys())} of those failed later")
for route in routes:
    traffic.judge_backend(route.name, route.backend, owed_by_route(traffic, route.classes, route.has_condition))
    judge_tenants(route)
    for copy in route.copies:
        if copy.poll() is not None:
            record.note("cases of an exporter that has exited", "", logged(route.name, count=1))
record.conclude()
