"""Failing traces are output, and their producer then writes them all again. The collector has the default memory, and the assembler the
least.
The control writes as many new spans of those traces."""

import time

from harness import give_up, new_trace, option, request, say, span, until, verdict
from rig import Cluster, many

traces, size, memory, control = option("traces", 150), option("spans", 20_000), option("memory", 64), option("control", 0)
cluster = Cluster("--reach-time", "6s", files=4, start=False)
start_node = cluster.start
cluster.start = lambda role, number: (
    setattr(cluster, "memory", f"{memory}MiB" if role == "assembler" else "512MB"),
    start_node(role, number),
)
cluster.start_all()
jobs, start = [new_trace() for _ in range(traces)], time.time()


def bodies(first):
    return [request(many(it, range(first + at, first + min(at + 2000, size)), start=start)) for it in jobs for at in range(0, size, 2000)]


original, again = bodies(2), bodies(2 + size * control)


def settle():
    cluster.send(request([span(last := new_trace(), error=True)]))
    until(lambda: time.sleep(2) or cluster.names(last)[0], 200) or give_up("a plain trace is not out")


for number, body in enumerate(original):
    cluster.send(body, number)
cluster.send(request([span(it, 1, error=True) for it in jobs]))
settle()
before = dict(cluster.peaks)
for number, body in enumerate(again):
    cluster.send(body, number)
settle()
late = sum(len(rows) for it in cluster.read("--late")[0].values() for rows in it)
say(late, "late spans")
verdict(
    cluster.peaks["assembler"] > memory << 20,
    f"the assembler had {before['assembler'] >> 20} MiB before and {cluster.peaks['assembler'] >> 20} MiB after, of {memory} MiB",
)
