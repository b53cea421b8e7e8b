"""Pods come and go, each with a file that matches a pattern, while nodes fail. Many are idle for long, and their names look like rotations
of each other. A pod's file is deleted once `etg positions` no longer names it, and a later pod may get the same name.
"""

import json
import random
import time
from dataclasses import dataclass, field

from connectors.common import CONTROL, STREAMS, etg, logged
from faults import Cluster
from harness import background, now, option, say
from record import Record, Span

NAMES = [f"{it}{suffix}.txt" for it in ["web", "db", "10.0.0"] for suffix in ["", "-1", "-2", "-10", ".1", ".2", "_3", "-1-2", "-20270131"]]


@dataclass
class Pod:
    name: str
    ends_at: float = field(default_factory=lambda: now() + random.uniform(1, 25))
    idle_until: float = 0

    def write(self, data: bytes) -> None:
        with (STREAMS / self.name).open("ab") as file:
            file.write(data)


def write_traces() -> None:
    while now() < end:
        for pod in [it for it in pods if it.ends_at < now()]:
            pods.remove(pod)
            ended.append(pod.name)
        free = [it for it in NAMES if not (STREAMS / it).exists() and it not in ended]
        if free and random.random() < 0.06:
            pods.append(Pod(random.choice(free)))
            pods[-1].write(b"")
        if random.random() < 0.05:
            random.choice(pods).idle_until = now() + random.uniform(4, 12)
        busy = [it for it in pods if it.idle_until < now()] or pods[:1]
        for _ in range(10):
            trace, error_at = record.new_trace(), random.randrange(12)
            for place in range(3):
                random.choice(busy).write(Span(trace, is_error=place == error_at).line())
        time.sleep(0.05)


def clean() -> None:
    while time.sleep(1) or now() < end:
        over = list(ended)
        code, rows, _ = etg("positions", "--json")
        needed = {json.loads(it)["stream"] for it in rows.splitlines()}
        for name in set(over) - needed if code == 0 else []:
            (STREAMS / name).unlink()
            ended.remove(name)
            deleted.append(name)


STREAMS.mkdir()
pods, ended, deleted, record = [Pod("first.txt", ends_at=float("inf"))], list[str](), list[str](), Record()
pods[0].write(b"")
settings = ["--reach-time", "2s", "--lookback", "5s"]
cluster = Cluster("--streams", STREAMS / "*.txt", "--follow", "--collectors", 3, "--assemblers", 2, *settings)
record.follow()
end = now() + option("seconds", 100)
threads = [background(write_traces), background(clean)]
CONTROL or cluster.chaos(end, ["collector", "collector", "assembler"])
for thread in threads:
    thread.join()
record.await_output(30)
time.sleep(5)
say(f"{len(deleted)} files were deleted.", logged())
record.judge_store()
record.conclude()
