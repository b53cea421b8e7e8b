"""Mixes of traffic under a limit of 1,000 spans a second. A source that is `owed` must reach the backend whole.

Each case names its trigger, which the control leaves out: a source, or the fault."""

import os
import signal
import time

from harness import give_up, new_trace, now, option, request, say, sleep_until, span, until, verdict
from sampling import CONTROL, Collector, policy, send, settle, start, write_policies

LIMIT = 1000


def source(name, rate, error=False, start=0, end=60, size=10, batch=0.2, held=False, owed=False, behind=0, trigger=False):
    return type("Source", (), dict(locals(), traces=[], waiting=[], sent_at=start))


def flood(**more):
    return source("healthy", 3000, trigger=True, **more)


ALL = ["--export-limit", str(LIMIT), "--keep-percent", "100"]
RATE = ["--policies", write_policies(policy("rate_limiting", spans_per_second=LIMIT), decision_wait="5s")]
HOSTS = option("hosts", 8)
R, B = option("rate", 500), option("batch", 0.2)
CASES = {
    "onset_in_fault": (ALL, [flood(), source("errors", R, True, 15, owed=True)], (10, 50)),
    "steady_in_fault": (ALL, [flood(), source("errors", R, True, owed=True)], (20, 50)),
    "onset": (ALL, [flood(end=40), source("errors", R, True, 15, 40, batch=B, owed=True)], None),
    "held": (
        ALL + ["--hold", "20s"],
        [source("healthy", option("healthy", 3000), trigger=True), source("errors", R, True, 0, 60, batch=B, held=True, owed=True)],
        None,
    ),
    "held_storms": (ALL + ["--hold", "20s"], [source("a", 2000, True, trigger=True), source("b", R, True, held=True, owed=R < 300)], None),
    "batches": (ALL + ["--reach-time", f"{int(B) + 2}s"], [source("errors", R, True, batch=B, owed=True)], None),
    "rate_batches": (RATE + ["--reach-time", f"{int(B) + 2}s"], [source("healthy", R, batch=B, owed=True)], None),
    "sampled_batches": (ALL, [source("healthy", R, batch=B, owed=True), source("errors", 200, True, batch=B, owed=True)], (10, 40)),
    "giant": (
        RATE,
        [source("healthy", R, owed=True), source("job", option("size", 20000), start=10, end=11, size=option("size", 20000), trigger=True)],
        None,
    ),
    "skew": (ALL, [source("a", 500, True, 60, 90, behind=0 if CONTROL else it * 8) for it in range(8)], None),
    "held_after_storm": (
        ALL[:2],
        [
            source("storm", 3000, True, end=70, trigger=True),
            source("timeouts", R, True, end=80, held=True, owed=True),
            *([source("other", 1, True, end=140, size=option("every", 0))] if option("every", 0) else []),
        ],
        None,
    ),
    "clocks": (
        ALL[:2],
        [source("a", 5000 // HOSTS, True, 0, 120, behind=0 if CONTROL else it * option("apart", 8)) for it in range(HOSTS)],
        None,
    ),
    "burst_in_fault": (
        ALL,
        [source("storm", 20000, True, 30, 32, trigger=True), source("healthy", 200, owed=False), source("rare", 100, True, owed=True)],
        (10, 50),
    ),
}
flags, sources, fault = CASES[option("case", "onset_in_fault")]
if CONTROL:
    sources = [it for it in sources if not it.trigger]
if option("fault", 1) == 0:
    fault = None
up, backend = start(*flags)
other = Collector(RATE[1]) if option("collector", 0) else None
pid, began, last = up.nodes()[option("node", "collector")]["pid"], now(), max(it.end for it in sources)
for tick in range(1, 5 * last + 1):
    at = tick / 5
    sleep_until(began + at)
    if fault and at in fault:
        os.kill(pid, signal.SIGSTOP if at == fault[0] else signal.SIGCONT)
    for s in sources:
        if not s.start < at <= s.end:
            continue
        while (len(s.traces) + 1) * s.size <= s.rate * (at - s.start) + 1e-6:
            s.traces.append(id := new_trace())
            s.waiting += [
                span(
                    id,
                    n + 1,
                    1 if n else 99999999 if s.held else None,
                    name=s.name,
                    error=s.error and not n,
                    start=time.time() - s.behind - 0.01,
                )
                for n in range(s.size)
            ]
        if s.waiting and (at - s.sent_at >= s.batch - 1e-6 or at == s.end):
            send([up.port] + ([other.port] if other else []), request(s.waiting, s.name))
            s.waiting, s.sent_at = [], at
say(f"sent in {now() - began:.0f} s")
for s in sources:
    s.held and (until(lambda s=s: s.traces[-1].hex() in up.output("--service", s.name)[0] or time.sleep(2), 120) or give_up("not released"))
settle(up)
time.sleep(3)
stored = up.output("--class", "all")[0]
for s in sources:
    step = max(1, s.rate * 5 // s.size)
    say(
        f"{s.name}: sent {len(s.traces)}, stored {sum(it.hex() in stored for it in s.traces)}, exported "
        f"{backend.count(s.traces)}, by th {backend.estimate(s.traces)}; of {step} in each 5 s:",
        [backend.count(s.traces[at : at + step]) for at in range(0, len(s.traces), step)],
        f"Collector {other.backend.count(s.traces)}" if other else "",
    )
if option("case", "") in ("skew", "clocks"):
    total = sum(it[1] for it in backend.times)
    verdict(total > LIMIT * (last + 15), f"{total} spans were exported by a store that had run for {last} s at a limit of {LIMIT}")
owed = [it for s in sources if s.owed for it in s.traces]
verdict(
    backend.count(owed) < len(owed),
    f"{len(owed) - backend.count(owed)} of {len(owed)} traces that fit the limit were never exported; "
    f"{sum(it[1] for it in backend.times)} spans were",
)
