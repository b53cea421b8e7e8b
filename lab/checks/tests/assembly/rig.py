"""A cluster of separate processes, on files or with receivers, and a reader of its output."""

import atexit
import os
import shutil
import signal
import struct
import subprocess
import threading
import time
from collections import Counter, defaultdict
from pathlib import Path

from harness import ETG, SCRATCH, Sender, background, field, give_up, new_trace, peak_bytes, request, span, until


class Cluster:
    are_apart = False  # each assembler knows only itself, so all lead

    def __init__(
        self, *settings, files=0, input="otlp-proto", collectors=1, assemblers=1, receivers=1, memory="128MiB", follow=True, start=True
    ):
        self.dir = SCRATCH / "cluster"
        shutil.rmtree(self.dir, ignore_errors=True)
        self.store, self.streams, self.tmp = (self.dir / it for it in ("store", "streams", "tmp"))
        self.tmp.mkdir(parents=True)
        self.env, self.input, self.memory, self.follow = {**os.environ, "TMPDIR": str(self.tmp)}, input, memory, follow
        self.counts = {"receiver": 0 if files else receivers, "collector": collectors, "assembler": assemblers}
        self.nodes, self.peaks, self.extra, self.files, self.settings = {}, Counter(), defaultdict(list), [], settings
        if files:
            self.streams.mkdir()
            self.files = [open(self.streams / f"s{it:03}.log", "ab", buffering=0) for it in range(files)]
        atexit.register(self.close)
        background(self.watch)
        if start:
            self.start_all()

    def start_all(self):
        source = ["--streams", self.streams, "--input", self.input] if self.files else ["--request-log"]
        code, _, errors = self.etg("init", *source, *self.settings)
        code and give_up("etg init:", errors)
        for role, count in self.counts.items():
            for number in range(count):
                self.start(role, number)
        if not self.files:
            until(lambda: Sender(4400).post(request([span(new_trace())])) == 200, 60) or give_up("no receiver")

    def start(self, role, number):
        def addresses(role, base):
            return ",".join(f"127.0.0.1:{base + it}" for it in range(self.counts[role]))

        words = {
            "receiver": ["--id", number, "--listen-otlp", f"127.0.0.1:{4400 + number}"],
            "collector": [
                "--listen",
                f"127.0.0.1:{7400 + number}",
                *(["--streams", self.streams] + ["--follow"] * self.follow if self.files else []),
            ],
            "assembler": [
                "--id",
                number,
                "--listen",
                f"127.0.0.1:{7600 + number}",
                "--collectors",
                addresses("collector", 7400),
                "--assemblers",
                addresses("assembler", 7600),
            ],
        }[role]
        if role == "assembler" and self.are_apart:
            words[1], words[-1] = 0, words[3]
        port = {"receiver": 8000, "collector": 8100, "assembler": 8200}[role] + number
        with open(self.dir / f"{role}-{number}.txt", "ab") as log:
            command = [
                ETG,
                role,
                "--store",
                self.store,
                "--memory",
                self.memory,
                "--metrics",
                f"127.0.0.1:{port}",
                *words,
                *self.extra[role],
            ]
            self.nodes[role, number] = subprocess.Popen(list(map(str, command)), stdout=log, stderr=log, env=self.env)

    def kill(self, role, number, how=signal.SIGKILL):
        node = self.nodes[role, number]
        node.send_signal(how)
        how in (signal.SIGKILL, signal.SIGTERM) and node.wait()

    def watch(self):
        while True:
            for (role, _), node in list(self.nodes.items()):
                try:
                    self.peaks[role] = max(self.peaks[role], peak_bytes(node.pid) if node.returncode is None else 0)
                except (OSError, IndexError):
                    pass
            time.sleep(0.05)

    def close(self):
        for node in self.nodes.values():
            node.kill()

    def etg(self, *words, timeout=300):
        done = subprocess.run([ETG, *map(str, words), "--store", self.store], capture_output=True, timeout=timeout, env=self.env)
        return done.returncode, done.stdout.decode(errors="replace"), done.stderr.decode(errors="replace")

    def status(self):
        return " ".join(self.etg("status")[1].split("\n")[0].split())

    def send(self, body, stream=0):
        """Returns once the request has entered."""
        if self.files:
            self.files[stream % len(self.files)].write(body if self.input == "lines" else struct.pack(">I", len(body)) + body)
        else:
            sender = self.__dict__.setdefault("senders", {}).setdefault(
                (threading.get_ident(), stream), Sender(4400 + stream % self.counts["receiver"], 60)
            )
            sender.deliver(body) or give_up("refused:", sender.reply)

    def end(self):
        for it in self.files:
            Path(it.name + ".done").touch()

    def read(self, *flags):
        """Maps each trace ID to its outputs, each a list of (start, span ID, name), and to what `etg cat` says of its marks."""
        with open(self.dir / "cat.txt", "wb+") as errors:
            cat = subprocess.Popen(
                [ETG, "cat", "--format", "lines", "--store", self.store, *flags], stdout=subprocess.PIPE, stderr=errors, env=self.env
            )
            parsed = self.parse(cat.stdout, errors)
        cat.wait() and give_up("etg cat:", (self.dir / "cat.txt").read_text()[-500:])
        return parsed

    def parse(self, lines, errors):
        traces, rows = defaultdict(list), None
        for line in lines:
            if line == b"\n":
                rows = None
                continue
            it = line[:400].decode(errors="replace").split("|")
            if rows is None:
                traces[it[0]].append(rows := [])
            rows.append((int(it[1]), it[2], it[6]))
        errors.seek(0)
        marks = [it.split(" ", 1)[1] for it in errors.read().decode().split("\n") if "incomplete" in it]
        return dict(traces), {word.strip(":,"): line for line in marks for word in line.split() if word.strip(":,") in traces}

    def names(self, trace, *flags):
        """The span names of each output of one trace, and its marks."""
        traces, marks = self.read("--id", trace.hex(), *flags)
        return [[it[2] for it in rows] for rows in traces.get(trace.hex(), [])], marks.get(trace.hex(), "")

    def problems(self, count=10):
        lines = [
            f"{log.stem}: {it[:300]}"
            for log in sorted(self.dir.glob("*-*.txt"))
            for it in log.read_text(errors="replace").split("\n")
            if any(w in it for w in ("ERROR", "panic", "differs", "damaged"))
        ]
        return "\n".join(lines[:count])


def many(trace, numbers, parent=1, start=None, step=1000):
    """Small healthy spans with these IDs, quickly."""
    head, tail = field(1, trace) + b"\x12\x08", field(4, parent.to_bytes(8, "big")) + field(5, "item") + b"\x39"
    start = int((start or time.time() - 1) * 1e9)
    return [head + it.to_bytes(8, "big") + tail + struct.pack("<QBQ", start + it * step, 0x41, start + it * step + 1000) for it in numbers]
