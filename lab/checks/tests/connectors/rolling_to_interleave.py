"""A Kafka exporter is replaced in a rolling update by one with `--shares 2 --interleave`: the new one starts, and the old one is stopped
12 s later. No fault.

Each trace must be in the topic once. It is tried on many topics, and the new copy starts in the second before the old one looks for
shares, as it does every 5 s.
With control=1 the new copy has no --interleave."""

import collections
import random
import time

from common import CONTROL, STORE, Kafka, etg, start, stop, up_with_otlp
from harness import ETG, background, give_up, new_trace, now, option, request, say, span, until, verdict

kafka, (cluster, sender), sent, results = Kafka(), up_with_otlp("--reach-time", "1s"), [], []


def send():
    while not time.sleep(0.25):
        ids = [new_trace() for _ in range(5)]
        sender.deliver(request([span(it, error=True) for it in ids])) and sent.extend(it.hex() for it in ids)


def attempt(name):
    topic = kafka.topic(name, 4)

    def run(*flags):
        return start(ETG, "export", "kafka", "--store", STORE, "--to", topic, *flags, log=name)

    old, delay = run(), 5 - random.uniform(0, option("spread", 1.0))
    time.sleep(delay)
    new = run("--shares", 2, *["--interleave"] * (not CONTROL))
    time.sleep(12)
    old.terminate()
    time.sleep(3)
    awaited, keys = list(sent), lambda: collections.Counter(it.key().decode() for it in kafka.consume(name, 10))
    # It has caught up once each partition has several traces that were sent after those.
    until(
        lambda: time.sleep(2) or (got := keys()) and (got.keys() >= set(awaited) or sum(it in got for it in sent[len(awaited) :]) > 600), 60
    )
    got = keys()
    results.append((sum(it not in got for it in awaited), sum(got[it] > 1 for it in awaited), len(awaited), round(delay, 2), name))
    results[-1][:2] == (0, 0) or say(
        "missing, twice, of, delay:", results[-1], [it for it in etg("status")[1].split("\n") if f"kafka-{name} " in it]
    )
    stop(new)


def keep_trying(lane):
    time.sleep(lane * 2.3)
    for turn in range(100):
        if now() < option("seconds", 200) and not any(it[:2] != (0, 0) for it in results):
            attempt(f"out-{lane}-{turn}")


background(send)
[it.join() for it in [background(keep_trying, lane) for lane in range(8)]]
wrong = [it for it in results if it[:2] != (0, 0)]
results or give_up("no attempt has ended")
verdict(
    bool(wrong),
    f"{len(wrong)} of {len(results)} updates went wrong"
    + "".join(f"; {missing} of {count} traces are missing, and {twice} are there twice" for missing, twice, count, *_ in wrong[:2]),
)
