"""Eight failing jobs have 480,000 spans each, which is under the cap of 500,000. Each then gains one span every 4 s, for 160 s. With the
default reach of 6 s none is ever quiet, so each must be held until its last span. The control gives them 30,000 spans."""

import time

from harness import SERVER, background, give_up, new_trace, now, option, request, say, sleep_until, span, until, verdict
from rig import Cluster, many

size, seconds = 30_000 if option("control", 0) else option("spans", 480_000), option("seconds", 160)
cluster = Cluster(memory="512MB")
jobs, steps, gaps, is_on = [new_trace() for _ in range(option("jobs", 8))], [0], [0], True


def tick():
    while is_on:
        began, steps[0] = now(), steps[0] + 1
        cluster.send(request([span(it, 1_000_000 + steps[0], 1, "step") for it in jobs]))
        sleep_until(began + 4)
        gaps.append(now() - began)


cluster.send(request([span(it, 1, name="start", kind=SERVER, error=True) for it in jobs]))
ticker = background(tick)
for job in jobs:
    for first in range(2, size + 2, 10_000):
        cluster.send(request(many(job, range(first, first + 10_000))))
time.sleep(seconds)
is_on = False
ticker.join()
max(gaps) < 5 or give_up(f"two steps were {max(gaps):.1f} s apart")
cluster.send(request([span(last := new_trace(), error=True)]))
until(lambda: time.sleep(2) or cluster.names(last)[0], 120) or give_up("the last trace is not out")
(out, marks), (late, _) = cluster.read(), cluster.read("--late")
for job in map(bytes.hex, jobs):
    say(
        job,
        f"{sum(it[2] == 'step' for it in out[job][0])} of {steps[0]} steps, {len(out[job][0])} spans, "
        f"{len(late.get(job, []))} late records, marks:",
        marks.get(job, "none"),
    )
cut = [it for it in map(bytes.hex, jobs) if len(out[it][0]) != 1 + size + steps[0]]
verdict(bool(cut), f"{len(cut)} of {len(jobs)} jobs were cut short, {sum(it in marks for it in cut)} of those marked")
