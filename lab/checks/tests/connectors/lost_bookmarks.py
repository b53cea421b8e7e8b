"""The checkpoint topic loses its records: its folder is gone when the broker restarts. The traces' topic is intact. No trace may be
written twice.
case=upgraded: 57fcce70 wrote the first traces, and the new exporter has run since without any. case=divided: the shares were
raised. The control is case=plain."""

import collections
import shutil
import time

import common
from common import CONTROL, HOME, STORE, Kafka, logged, start, up_with_otlp
from harness import CACHE, ETG, give_up, listens, new_trace, option, request, say, span, until, verdict

case, kafka, sent = "plain" if CONTROL else option("case", "upgraded"), Kafka(), set()
url = kafka.topic("out", 4)

common.ETG = old = str(CACHE / "etg-57fcce70")
cluster, sender = up_with_otlp("--reach-time", "1s")


def keys():
    return collections.Counter(it.key().decode() for it in kafka.consume("out", 20))


def export(program, shares, traces, log):
    exporter = start(program, "export", "kafka", "--store", STORE, "--to", url, "--shares", shares, log=log)
    ids = [new_trace() for _ in range(traces)]
    ids and sender.deliver(request([span(it, error=True) for it in ids])) and sent.update(it.hex() for it in ids)
    until(lambda: (HOME / log).read_text().count("exporting to") >= shares and sent <= keys().keys(), 90) or give_up(
        "not exported", logged(log)
    )
    time.sleep(13)
    exporter.terminate(), exporter.wait()


shares = 4 if case == "divided" else 1
export(old if case == "upgraded" else ETG, 1, 100, "first")
export(ETG, shares, 2 if case == "divided" else 0, "second")
kafka.processes[1].terminate(), kafka.processes[1].wait()
shutil.rmtree(HOME / "broker-1/out-bookmarks-0")
kafka.start(1)
until(lambda: listens(kafka.ports[1]), 60)
export(ETG, shares, 100, "third")
say(logged("third", ["ERROR", "exporting to"]))
twice = sum(it > 1 for it in keys().values())
verdict(twice > 0, f"{twice} of {len(sent)} traces are in the topic twice")
