"""Sends much traffic from templates to an `etg up`, watches its nodes, and counts every trace's spans in the output."""

import os
import random
import signal
import struct
import subprocess
import threading
import time
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import ETG, SCRATCH, Canary, Sender, Up, background, give_up, now, option, peak_bytes, say, sleep_until, span, verdict

ROUND, T0 = b"\xf1ROUND\xf2\xf3", 1_500_000_000
START, END = struct.pack("<Q", int(T0 * 1e9)), struct.pack("<Q", int(T0 * 1e9) + 10_000_000)
CONTROL = option("control", 0)


def tid(number):
    """The ID of a template's trace, whose second half differs in each round."""
    return random.Random(number).randbytes(8) + ROUND


def tspan(trace, *more, **others):
    return span(trace, *more, start=T0, **others)


def fill(template, round, age=0):
    at = time.time_ns() - int(age * 1e9)
    return template.replace(ROUND, round).replace(START, struct.pack("<Q", at - 10_000_000)).replace(END, struct.pack("<Q", at))


class Run:
    ports = (4400,)

    def __init__(self, *flags, threads=8):
        extra = option("flags", "").split()
        self.up = Up(4400, "--log-size", option("log", "3GB"), "--retain-size", "2GB", *flags, *extra)
        given = dict(zip([*flags, *extra], [*flags, *extra][1:], strict=False))

        def size(it):
            return int(it[:-3]) << 20 if it.endswith("MiB") else int(it[:-2]) * 10**6

        self.budgets = {
            "receiver": size(given.get("--memory", "512MB")),
            "collector": size(given.get("--memory", "96MB")),
            "assembler": size(given.get("--assembler-memory", "96MB")),
        }
        self.canary, self.peaks, self.pids, self.files, self.pool = (
            Canary(self.up),
            Counter(),
            defaultdict(set),
            Counter(),
            ThreadPoolExecutor(threads),
        )
        self.local, self.room, self.expected, self.kills = threading.local(), threading.Semaphore(threads), Counter(), 0
        background(self.watch)

    def children(self):
        pids = [int(it) for task in Path(f"/proc/{self.up.process.pid}/task").iterdir() for it in (task / "children").read_text().split()]
        return [(Path(f"/proc/{pid}/cmdline").read_text().split("\0")[1], pid) for pid in pids]

    def watch(self):
        said = now()
        while True:
            try:
                for role, pid in self.children():
                    if role != "up":
                        self.peaks[role], self.files[role] = (
                            max(self.peaks[role], peak_bytes(pid)),
                            max(self.files[role], len(os.listdir(f"/proc/{pid}/fd"))),
                        )
                        self.pids[role].add(pid)
                if now() > said + 20:
                    say(self.figures(), "|", self.canary.summary(said - 20), "|", self.up.status()[:200])
                    said = now()
            except (OSError, IndexError):
                pass
            time.sleep(0.2)

    def figures(self):
        cpu = Counter()
        for role, pid in self.children():
            cpu[role] += sum(map(int, Path(f"/proc/{pid}/stat").read_text().rsplit(")")[-1].split()[11:13])) // 100
        return ", ".join(f"{role} {peak // 10**6} MB {self.files[role]} files {cpu[role]} s" for role, peak in self.peaks.items())

    def signal(self, role, number):
        self.kills += number == signal.SIGKILL
        [os.kill(pid, number) for it, pid in self.children() if it == role]

    def send(self, body):
        def work():
            sender = self.local.__dict__.setdefault("sender", Sender(self.ports[threading.get_native_id() % len(self.ports)], 60))
            sender.deliver(body) or give_up("refused:", sender.reply[:300])
            self.room.release()

        self.room.acquire()
        self.pool.submit(work)

    def expect(self, traces, round, spans):
        for it in traces:
            self.expected[it.replace(ROUND, round).hex()] += spans

    def ticks(self, seconds, each=0.1):
        began = now()
        for tick in range(int(seconds / each)):
            sleep_until(began + tick * each)
            yield tick
        say(f"sent in {now() - began:.0f} s")

    def counts(self, *flags):
        """For each trace, the number of spans in each of its outputs. And the number of marked traces by their reasons."""
        errors = SCRATCH / "cat.txt"
        text = subprocess.run(
            f"{ETG} cat --format lines --store {self.up.store} {' '.join(flags)} 2>{errors} | cut -c1-32 | uniq -c",
            shell=True,
            capture_output=True,
            text=True,
        ).stdout
        counts = defaultdict(list)
        for row in map(str.split, text.split("\n")):
            len(row) == 2 and counts[row[1]].append(int(row[0]))
        return counts, Counter(it.split("incomplete")[-1][:90] for it in errors.read_text().split("\n") if it)

    def faults(self, patience=120, flags=(), allows_late=False):
        """Waits for the output, and says what is wrong."""
        self.pool.shutdown()
        time.sleep(8)
        self.canary.drain(patience)
        deadline = now() + patience
        while True:
            (out, marks), (late, _) = self.counts(*flags), self.counts("--late")
            lacking = [id for id, spans in self.expected.items() if sum(out.get(id, ())) + sum(late.get(id, ())) < spans]
            if not lacking or now() > deadline:
                break
            time.sleep(10)
        kinds = defaultdict(list)
        for id, spans in self.expected.items():
            first, more = out.get(id, []), sum(late.get(id, ()))
            kind = (
                "missing"
                if not first
                else "output twice"
                if len(first) > 1
                else "lost spans"
                if first[0] + more < spans
                else "doubled spans"
                if first[0] + more > spans
                else "partial"
                if more and allows_late is not True and id[:16] not in (allows_late or ())
                else None
            )
            kind and kinds[kind].append(f"{id}: {first} and {more} late of {spans}")
        faults = [f"{len(it)} of {len(self.expected)} traces: {kind} ({it[0]})" for kind, it in kinds.items()]
        faults += [
            f"the {role} took {self.peaks[role] / 1e6:.0f} of {budget / 1e6:.0f} MB"
            for role, budget in self.budgets.items()
            if self.peaks[role] > budget
        ]
        log = self.up.log.read_text(errors="replace")
        faults += ["a node panicked"] * ("panicked" in log or "overflowed" in log)
        say(
            len(self.expected),
            "traces;",
            self.figures(),
            "|",
            self.canary.summary(),
            "| marks:",
            dict(marks.most_common(4)),
            "| processes:",
            {k: len(v) for k, v in self.pids.items()},
            self.up.problems(),
        )
        return faults

    def judge(self, **options):
        faults = self.faults(**options)
        verdict(bool(faults), "; ".join(faults) or "all traces are whole, and all nodes within their budgets")
