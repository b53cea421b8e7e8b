"""Records which spans were sent, and judges the store's output by that record."""

import os
import random
import re
import subprocess
import time
from collections import Counter, defaultdict
from dataclasses import dataclass, field

from connectors.common import STORE, etg, started
from harness import ETG, background, give_up, now, say, until, verdict


@dataclass
class Span:
    trace: "Trace"
    is_error: bool = False
    # A late span is sent after its trace was output, so it may be in a late record.
    is_late: bool = False
    # The sender itself has lost this span, so its trace must be marked instead.
    is_dropped: bool = False
    id: str = field(default_factory=lambda: f"{random.getrandbits(63) | 1 << 63:x}")
    start_micros: int = field(default_factory=lambda: time.time_ns() // 1000)
    name: str = field(default_factory=lambda: random.choice(["load", "price", "reserve", "charge"]))

    def __post_init__(self) -> None:
        self.trace.spans.append(self)

    def line(self) -> bytes:
        tags = "error=1" if self.is_error else "ok=1"
        return f"{self.trace.id}|{self.start_micros}|{self.id}|0|1|shop|{self.name}|host|{tags}\n".encode()


@dataclass
class Trace:
    id: str = field(default_factory=lambda: f"{random.getrandbits(127) | 1 << 127:x}")
    began_at: float = field(default_factory=now)
    spans: list[Span] = field(default_factory=list, repr=False)

    def has_error(self) -> bool:
        return any(it.is_error and not it.is_dropped for it in self.spans)


Rows = list[list[str]]


def parse(text: str) -> list[Rows]:
    return [[line.split("|") for line in trace.split("\n")] for trace in text.split("\n\n") if trace]


class Record:
    """Every trace that was sent, and all that one `etg cat --follow` has printed meanwhile."""

    def __init__(self, store: str = STORE) -> None:
        self.store, self.traces = store, dict[str, Trace]()
        self.followed, self.printed_at = list[str](), dict[str, float]()
        self.findings: defaultdict[str, list[str]] = defaultdict(list)
        self.marks: dict[str, str] = {}

    def new_trace(self) -> Trace:
        trace = Trace()
        self.traces[trace.id] = trace
        return trace

    def failing(self) -> list[Trace]:
        return [it for it in list(self.traces.values()) if it.has_error()]

    def follow(self) -> None:
        command = [ETG, "cat", "--follow", "--format", "lines", "--store", self.store]
        cat = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True, start_new_session=True)
        started.append(cat)

        def read() -> None:
            for line in cat.stdout or []:
                self.followed.append(line)
                self.printed_at.setdefault(line[:32], now())

        background(read)

    def await_output(self, patience: float) -> None:
        """Waits until every failing trace is out, or until none has come for `patience` seconds."""
        awaited = {it.id for it in self.failing()}
        while awaited := awaited - set(self.printed_at):
            count = len(self.printed_at)
            if not until(lambda count=count: len(self.printed_at) > count, patience):
                return

    def cat(self, *flags: str) -> tuple[str, str]:
        done = subprocess.run([ETG, "cat", "--format", "lines", "--store", self.store, *flags], capture_output=True, text=True)
        if done.returncode:
            give_up("etg cat failed:", done.stderr[-300:])
        return done.stdout, done.stderr

    def read(self, kind: str) -> dict[str, Rows]:
        """The traces of the class `kind`, by their IDs."""
        return {rows[0][0]: rows for rows in parse(self.cat("--class", kind)[0])}

    def note(self, finding: str, trace_id: str, detail: str = "") -> None:
        trace = self.traces.get(trace_id)
        self.findings[finding].append(f"{trace_id} of {trace.began_at if trace else 0:.1f} s {detail}")

    def judge_store(self) -> None:
        followed = "".join(self.followed)
        (text, warnings), (late_text, _) = self.cat(), self.cat("--late")
        if not text.startswith(followed):
            self.note("changed since it was first printed", "")
        self.marks = dict(re.findall(r"trace (\w+) is possibly incomplete(.*)", warnings))
        outputs, late = defaultdict[str, list[Rows]](list), defaultdict[str, Rows](list)
        for rows in parse(text):
            outputs[rows[0][0]].append(rows)
        for rows in parse(late_text):
            late[rows[0][0]] += rows
        failing = {it.id: it for it in self.failing()}
        if len(failing) < 20:
            give_up(f"only {len(failing)} failing traces were sent")
        for trace_id in (outputs.keys() | late.keys()) - failing.keys():
            self.note("output without an error", trace_id)
        for trace in failing.values():
            self.judge_trace(trace, outputs.get(trace.id, []), late.get(trace.id, []))

    def judge_trace(self, trace: Trace, outputs: list[Rows], late: Rows) -> None:
        if len(outputs) != 1:
            return self.note("output twice" if outputs else "never output", trace.id)
        rows, sent = outputs[0], {it.id: it for it in trace.spans}
        if [int(it[1]) for it in rows] != sorted(int(it[1]) for it in rows):
            self.note("not sorted", trace.id)
        if any(it[2] not in sent or (int(it[1]), it[6]) != (sent[it[2]].start_micros, sent[it[2]].name) for it in rows + late):
            self.note("with a span that was not sent so", trace.id)
        in_trace, anywhere = Counter(it[2] for it in rows), Counter(it[2] for it in rows + late)
        if max(anywhere.values()) > 1:
            self.note("with a span twice", trace.id, "in the trace" if max(in_trace.values()) > 1 else "in a late record")
        lacking = [it for it in trace.spans if it.id not in in_trace and not it.is_late]
        if lacking and trace.id not in self.marks:
            self.note("partial without a mark", trace.id, f"has {len(rows)} spans, and {len(late)} late")
        elif any(not it.is_dropped for it in lacking):
            self.note("partial with a mark", trace.id, self.marks[trace.id])
        if any(it.is_late and it.id not in anywhere for it in trace.spans):
            self.note("without its late span", trace.id)

    def conclude(self) -> None:
        failing = self.failing()
        waits = [self.printed_at[it.id] - it.began_at for it in failing if it.id in self.printed_at]
        spans = sum(len(it.spans) for it in self.traces.values())
        say(f"{spans} spans were recorded. The longest wait from a trace's start was {max(waits, default=0):.1f} s.")
        say(f"The load average is {os.getloadavg()[0]:.0f}. Marks: {dict(Counter(it[:90] for it in self.marks.values()))}")
        for finding, examples in self.findings.items():
            say(f"{finding}:", "; ".join(examples[:3] + examples[3:][-1:]))
        if self.findings and self.store == STORE:
            say(" ".join(etg("status")[1].split())[:700])
        counts = ", ".join(f"{len(examples)} are {finding}" for finding, examples in sorted(self.findings.items()))
        verdict(bool(counts), f"of {len(failing)} failing traces, {counts or 'all are whole and once'}")
