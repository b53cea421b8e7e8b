"""What early.py and keep.py share: three machines on a bucket, senders, an exporter and a backend that notes when each span comes.

faults=    the kinds of fault of the machines, as in machines.py, or `none`, or `outage` to kill all of them once
exporter=  `steady`, or `failing` for two copies that are killed and paused while their backend refuses
senders=   collectors or direct
load=      so many healthy spans a second are sent too
"""

import heapq
import itertools
import subprocess
import time
from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

from connectors.common import HOME, Backend, Request, logged, spans_of, start, stop
from faults import dice, pause
from fleet import Queue, Traffic
from harness import ETG, background, give_up, now, option, say
from joined import FLAKY, KINDS, STORE, Machine, chaos, note_ended, start_bucket, start_collectors, start_load
from record import Record, Span, Trace

SECONDS, HAS_FAULTS, EXPORTER_FAILS = option("seconds", 70), KINDS != ["none"], option("exporter", "steady") == "failing"
IS_CALM = not HAS_FAULTS and not EXPORTER_FAILS


@dataclass
class Arrival:
    at: float
    # The resource attribute `etg.possibly_incomplete`, or "".
    mark: str


class Stage:
    def __init__(self, settings: list[str], export_flags: list[str]) -> None:
        start_bucket()
        self.record, self.machines = Record(STORE), [Machine(it, *settings) for it in (11, 12, 13)]
        for machine in self.machines:
            machine.start()
        for machine in self.machines:
            machine.await_start()
        self.record.follow()
        self.acknowledged_at, self.arrivals = dict[str, float](), defaultdict[str, list[Arrival]](list)
        self.refuses_until, self.backend = 0.0, Backend(lambda handler, _: self.answer(handler.body))
        self.export_flags = ["--protocol", "http", "--to", self.backend.url, *export_flags, *["--shares", "4"] * EXPORTER_FAILS]
        self.exporters = [self.start_exporter() for _ in range(1 + EXPORTER_FAILS)]
        self.urls = [f"http://{it.ip}:4317" for it in self.machines]
        self.senders = [Queue(lambda: [f"{it.ip}:4317" for it in self.machines]) for _ in range(4)]
        if option("senders", "direct") == "collectors":
            self.senders, self.urls = start_collectors(self.machines), [f"http://127.0.0.1:{it}" for it in (5000, 5001, 5002)]
        for sender in self.senders:
            sender.on_acknowledged = self.note_acknowledged
        self.traffic, self.order = Traffic(self.record, self.senders), itertools.count()
        self.due, self.end = list[tuple[float, int, Callable[[], object]]](), now() + SECONDS
        (HOME / "flaky").write_text(f"{option('flaky', 0.0)} 0.02")

    def start_exporter(self) -> subprocess.Popen[bytes]:
        return start(ETG, "export", "otlp", "--store", STORE, *self.export_flags, log="exporter.log", env=FLAKY)

    def note_acknowledged(self, body: bytes) -> None:
        for it in spans_of(body):
            self.acknowledged_at.setdefault(it.span_id.hex(), now())

    def answer(self, body: bytes) -> tuple[int, bytes, dict[str, str]] | None:
        if now() < self.refuses_until:
            return dice.choice([400, 429, 500, 503]), b"", {}
        for batch in Request.FromString(body).resource_spans:
            mark = "".join(it.value.string_value for it in batch.resource.attributes if it.key == "etg.possibly_incomplete")
            for it in itertools.chain.from_iterable(scope.spans for scope in batch.scope_spans):
                self.arrivals[it.span_id.hex()].append(Arrival(now(), mark))
        return None

    def trouble_exporters(self) -> None:
        while time.sleep(dice.uniform(2, 8)) or now() < self.end + 30:
            how, place = dice.choice(["kill", "kill", "pause", "refuse"]), dice.randrange(2)
            say(f"exporter {place}: {how}")
            if how == "pause":
                pause([self.exporters[place].pid], dice.uniform(1, 12))
            elif how == "refuse":
                self.refuses_until = now() + dice.uniform(1, 10)
            else:
                stop(self.exporters[place])
                self.exporters[place] = self.start_exporter()

    def after(self, seconds: float, action: Callable[[], object]) -> None:
        heapq.heappush(self.due, (now() + seconds, next(self.order), action))

    def add(self, trace: Trace, is_error: bool = False, is_late: bool = False, extra: bytes = b"") -> None:
        self.traffic.add(Span(trace, is_error, is_late), extra=extra)

    def play(self, tick: Callable[[], None]) -> None:
        """Calls `tick` ten times a second beside the faults, and returns once all that it has begun is acknowledged."""
        generators = start_load(self.urls, option("load", 0), SECONDS)
        victims = [self.machines[:1], self.machines[1:]] if HAS_FAULTS and KINDS != ["outage"] else []
        threads = [background(chaos, it, self.machines, self.end) for it in victims]
        outage = [partial(it.suffer, "kill", 25, self.machines) for it in self.machines if KINDS == ["outage"]]
        self.after(SECONDS / 2, lambda: threads.extend(map(background, outage)))
        threads += [background(self.trouble_exporters)] if EXPORTER_FAILS else []
        while now() < self.end or self.due:
            if now() < self.end:
                tick()
            while self.due and self.due[0][0] < now():
                heapq.heappop(self.due)[2]()
            for _ in range(8):
                self.add(self.record.new_trace())
            self.traffic.flush()
            time.sleep(0.1)
        for thread in threads:
            thread.join()
        (HOME / "flaky").write_text("0 0")
        for sender in self.senders:
            sender.bodies.join()
        if any(it.wait(120) for it in generators):
            give_up("the load has failed:", logged("load.log", words=[""]))

    def judge_waits(self, name: str, waits: dict[str, float], limit: float) -> None:
        """Only a run without faults must keep the `limit`."""
        ordered = sorted(waits.values()) or give_up("no trace for the promise:", name)
        say(f"{name}: {len(ordered)} waits, median {ordered[len(ordered) // 2]:.1f} s, longest {ordered[-1]:.1f} s")
        for trace_id in [it for it in waits if waits[it] > limit and IS_CALM]:
            self.record.note(f"late ({name})", trace_id, f"{waits[trace_id]:.1f} s")

    def conclude(self) -> None:
        note_ended(self.record, self.machines)
        if any(it.poll() is not None for it in self.exporters):
            self.record.note("cases of an exporter that has exited", "", logged("exporter.log", count=1))
        self.record.conclude()
