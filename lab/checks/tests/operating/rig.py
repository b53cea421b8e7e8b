"""Steady traffic with a record of it, and ways to compare the store, a backend and the span metrics with that."""

import collections
import random
import re
import subprocess
import time
from pathlib import Path

from checker import Process, Record, run
from harness import ETG, SCRATCH, SERVER, background, new_trace, option, span

CONTROL, STORE = option("control", 0), SCRATCH / "store"


class Load:
    """Ten times a second: the roots of some traces, and the children of new ones. A third each fail, are slow, or are neither."""

    def __init__(self, send=None, traces=6):
        self.record, self.slow, self.count = Record(), set(), traces
        self.send = send or self.record.send
        self.start()

    def start(self):
        self.is_on = True
        self.thread = background(self.work)

    def work(self):
        begun = []
        while self.is_on or begun:
            spans = [
                (it, "root", dict(id=1, kind=SERVER, error=n % 3 == 0, seconds=2 if n % 3 == 1 else 0.2)) for n, it in enumerate(begun)
            ]
            slow, begun = begun[1::3], [new_trace() for _ in range(self.count * self.is_on)]
            self.send(*spans, *[(it, "child", dict(id=2, parent=1, tags={"pad": random.randbytes(100).hex()})) for it in begun])
            self.slow |= {it.hex() for it in slow}
            time.sleep(0.1)

    def stop(self):
        self.is_on = False
        self.thread.join()

    def spans(self):
        return sum(map(len, self.record.spans.values()))


def into_file(stream, **more):
    """A load that goes to a file."""
    record = Record()

    def send(*spans):
        stream.write(*[span(trace, name=name, **it) for trace, name, it in spans])
        for trace, name, it in spans:
            record.spans.setdefault(trace.hex(), []).append(name)
            it.get("error") and record.failing.add(trace.hex())

    load = Load(send, **more)
    load.record = record
    return load


def counted(store=STORE):
    """The spans that the span metrics have counted, and those that they say they have not."""
    lines = run(ETG, "metrics", "--store", store)[1].split("\n")

    def total(name):
        return sum(int(float(it.split()[-1])) for it in lines if it.startswith(name))

    return total("traces_span_metrics_calls_total"), total("etg_span_metrics_uncounted_spans_total")


def plans(store=STORE):
    return sorted(Path(store).glob("windows/*/*.plan"))


def exporter(backend, *flags, store=STORE, program=ETG):
    return Process(program, "export", "otlp", "--store", store, "--protocol", "http", "--to", backend.url, *flags)


def delivered(backend):
    got = collections.defaultdict(list)
    for _, it in list(backend.spans[""]):
        got[it.trace_id.hex()].append(it.name)
    return got


def problems(process, count=5):
    return "\n".join([""] + [it[:330] for it in process.text().split("\n") if re.search("WARN|ERROR|error:|warn|panic", it)][-count:])


def copy(source, target):
    subprocess.run(["cp", "-a", source, target], check=True)
