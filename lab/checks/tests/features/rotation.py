"""Four files rotate under load while nodes fail, and a cleaner deletes the rotated files that `etg positions` does not name.

style=     how they rotate, as in STYLES
reach=     time or lines
faults=    chaos, outage (no cluster runs for 12 s), move (the folder is then also copied to another disk) or none
pattern=   the names that are read, if not the default
earlier=1  each file has a rotated one from before the store, which must not be read
release=   begins with that release, which is killed after 15 s. `rotations_in_swap` come before the new one starts
"""

import json
import os
import random
import subprocess
import threading
import time
from collections.abc import Callable
from pathlib import Path

from connectors.common import CONTROL, HOME, STREAMS, etg, logged
from faults import RELEASE, Cluster
from harness import background, now, option, say
from record import Record, Span, Trace

STYLE, REACH, SECONDS = "create" if CONTROL else option("style", "create"), option("reach", "time"), option("seconds", 60)
PATTERN = option("pattern", "")
FAULTS = "none" if CONTROL else option("faults", "chaos")
TRACES_A_TICK, TICK_SECONDS, ROTATION_SECONDS = option("traces", 30), 0.05, option("every", 4.0)


class Writer:
    """Appends to one file, and opens it again a while after it was renamed."""

    def __init__(self, name: str) -> None:
        self.path, self.rotations, self.lock = STREAMS / name, 0, threading.Lock()
        self.file = self.path.open("ab", buffering=0)

    def write(self, data: bytes) -> None:
        with self.lock:
            self.file.write(data)

    def reopen(self) -> None:
        with self.lock:
            self.file.close()
            self.file = self.path.open("ab", buffering=0)

    def rename(self, name: str) -> None:
        self.path.rename(STREAMS / name)
        time.sleep(random.uniform(0, 0.2))
        self.reopen()

    def logrotate(self, options: str) -> None:
        """Runs the real program. Its `postrotate` script waits until this writer has opened the new file."""
        config, asked = HOME / f"{self.path.name}.conf", HOME / f"{self.path.name}.asked"
        script = f"postrotate\ntouch {asked}; while [ -e {asked} ]; do sleep 0.01; done\nendscript"
        config.write_text(f"{self.path} {{\nsu root root\nrotate 200\n{options}\n{script}\n}}\n")
        program = subprocess.Popen(["logrotate", "--force", "--state", f"{config}.state", config])
        while program.poll() is None:
            if asked.exists():
                self.reopen()
                time.sleep(0.3)
                asked.unlink()
            time.sleep(0.01)

    def copy_and_truncate(self) -> None:
        """Loses no line, as the writer waits meanwhile."""
        with self.lock:
            (STREAMS / f"{self.path.name}.{time.time_ns() // 10**6}").write_bytes(self.path.read_bytes())
            os.truncate(self.path, 0)


STYLES: dict[str, Callable[[Writer], None]] = {
    "create": lambda it: it.logrotate("create"),
    "dateext": lambda it: it.logrotate("nocreate\ndateext\ndateformat -%s"),
    "extension": lambda it: it.logrotate("create\nextension .log"),
    "renamecopy": lambda it: it.logrotate("renamecopy"),
    "copytruncate": Writer.copy_and_truncate,
    # Log4j 2 counts upwards by default, with the pattern `app.log.%i` or `app.log.%d.%i`.
    "upwards": lambda it: it.rename(f"{it.path.name}.{it.rotations}"),
    "any-name": lambda it: it.rename(f"{it.path.name}.old{it.rotations}"),
    "day-and-count": lambda it: it.rename(f"{it.path.name}.2027-01-31.{it.rotations + 6}"),
}


def write_traces() -> None:
    """A trace has three spans in random files. All files grow by the same number of lines, as a reach in lines demands."""
    waiting: list[list[Span]] = [[], [], []]
    while now() < end:
        for _ in range(TRACES_A_TICK):
            trace, error_at = record.new_trace(), random.randrange(60)
            for place, spans in enumerate(waiting):
                spans.append(Span(trace, is_error=place == error_at))
        write(waiting.pop(0))
        waiting.append([])
        time.sleep(TICK_SECONDS)
    for spans in waiting:
        write(spans)


def write(spans: list[Span]) -> None:
    random.shuffle(spans)
    for place, writer in enumerate(writers):
        writer.write(b"".join(it.line() for it in spans[place :: len(writers)]))


def rotate_once(writer: Writer) -> None:
    with folder_lock:
        writer.rotations += 1
        STYLES[STYLE](writer)


def rotate(writer: Writer) -> None:
    while time.sleep(ROTATION_SECONDS * random.uniform(0.5, 1.5)) or now() < end:
        rotate_once(writer)


def move_folder() -> None:
    """Gives each file a new inode and time of birth, as a move to another disk does."""
    with folder_lock:
        [it.lock.acquire() for it in writers]
        STREAMS.rename(HOME / "old-disk")
        subprocess.run(["cp", "-a", HOME / "old-disk", STREAMS], check=True)
        for writer in writers:
            writer.file = writer.path.open("ab", buffering=0)
            writer.lock.release()


def clean() -> None:
    while time.sleep(5) or now() < end:
        with folder_lock:
            code, rows, _ = etg("positions", "--json")
            needed = {json.loads(it)["stream"] for it in rows.splitlines()} | {it.path.name for it in writers}
            for path in STREAMS.iterdir() if code == 0 else []:
                if path.name not in needed:
                    deleted.append(path)
                    path.unlink()


STREAMS.mkdir()
writers, record, folder_lock, deleted = (
    [Writer(f"{it}.log") for it in ["api", "cart", "db", "web"]],
    Record(),
    threading.Lock(),
    list[Path](),
)
for writer in writers * option("earlier", 0):
    Path(f"{writer.path}.1").write_bytes(b"".join(Span(Trace(), is_error=True).line() for _ in range(random.randrange(3000))))
reach = ["--reach-time", "3s", "--lookback", "10s"] if REACH == "time" else ["--reach", 2000]
cluster = Cluster("--streams", STREAMS / PATTERN, "--follow", "--collectors", 3, "--assemblers", 2, *reach)
record.follow()
end = now() + SECONDS
threads = [background(write_traces)]
if RELEASE:
    time.sleep(15)
    cluster.outage(lambda: [rotate_once(it) for it in writers * option("rotations_in_swap", 0)])
threads += [background(rotate, it) for it in writers]
threads += [background(clean)] if option("clean", 1) else []
if FAULTS == "chaos":
    cluster.chaos(end, ["collector", "collector", "assembler"])
elif FAULTS == "outage":
    time.sleep(5)
    cluster.outage(lambda: time.sleep(12))
elif FAULTS == "move":
    time.sleep(12)
    cluster.outage(lambda: (time.sleep(option("before", 0)), move_folder(), time.sleep(option("after", 0))))
for thread in threads:
    thread.join()
for writer in writers:
    writer.write(b"\n" * 4000) if PATTERN else Path(f"{writer.path}.done").touch()
record.await_output(25)
time.sleep(3)
say(f"{sum(it.rotations for it in writers)} rotations, {len(deleted)} files deleted.", logged())
record.judge_store()
record.conclude()
