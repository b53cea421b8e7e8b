"""`etg export otlp --early` sends held and growing traces in pieces, while machines and exporters fail. stage.py has the options."""

import itertools
import random
import subprocess
import time
from functools import partial

from harness import ETG, say
from joined import STORE
from record import Span, Trace
from stage import EXPORTER_FAILS, Stage

REACH, HOLD = 6, 40
# The seconds from a trace's start to each span between its first two and its root, and to its root, which one kind never gets.
SHAPES: dict[str, tuple[list[float], float | None]] = {
    "plain": ([], 0),
    "awaits its root": ([], 18),
    "has several pauses": ([11, 22, 23], 34),
    "pauses for about the reach": ([5.8, 12, 18.4], 25),
    "grows": ([*range(2, 46, 2)], 46),
    "loses its root": ([], None),
    "is large": ([0.0] * 1500 + [12.0] * 1500, 24),
}


def begin(shape: str) -> None:
    trace, (middle, root_after) = record.new_trace(), SHAPES[shape]
    root, shapes[trace.id] = Span(trace, is_dropped=root_after is None), shape
    stage.add(trace)
    stage.add(trace, is_error=True)
    for seconds in middle:
        stage.after(seconds, partial(stage.add, trace))
    if root_after is not None:
        stage.after(root_after, partial(stage.traffic.add, root))
    if root_after is not None and random.random() < 0.2:
        stage.after(root_after + random.uniform(5, 15), partial(stage.add, trace, is_late=True))


def tick() -> None:
    for _ in range(20):
        healthy = record.new_trace()
        stage.add(healthy)
        stage.add(healthy)
    begin(random.choices(list(SHAPES), [20, 20, 20, 20, 20, 10, 1])[0])


def judge_copies(trace: Trace) -> None:
    arrivals = [stage.arrivals[it.id] for it in trace.spans]
    marks, again = {it.mark for some in arrivals for it in some} - {""}, [it for some in arrivals for it in some[1:]]
    if bool(marks) != (trace.id in record.marks):
        record.note("marked only at the backend" if marks else "without their mark at the backend", trace.id, shapes[trace.id])
    if not EXPORTER_FAILS and (len(again) > 1 or again and not again[0].mark):
        record.note("at the backend with a span twice", trace.id, f"{shapes[trace.id]}: {len(again)} spans")


def waits_of(trace: Trace) -> tuple[list[float], list[float]]:
    """How long each quiet spell of the trace took to arrive, and the time from its error to its first piece and between its pieces."""
    times = sorted((stage.acknowledged_at[it.id], stage.arrivals[it.id][0].at) for it in trace.spans if stage.arrivals[it.id])
    # A spell counts as quiet with a second to spare, as a span enters before it is acknowledged.
    quiet_after = [n for n in range(len(times)) if n + 1 == len(times) or times[n + 1][0] - times[n][0] > REACH + 1]
    error_at = stage.acknowledged_at[trace.spans[2].id]
    pieces = sorted({error_at} | {it for _, it in times})
    return (
        [max(it for _, it in times[: n + 1]) - max(times[n][0], error_at) for n in quiet_after],
        [later - earlier for earlier, later in itertools.pairwise(pieces)],
    )


def judge_refusals() -> None:
    exporter = ["export", "otlp", "--to", "http://127.0.0.1:9", "--name", "other", "--early", "--where", 'name == "load"']
    for words in [exporter, ["reconfigure", "--export-limit", "100"]]:
        done = subprocess.run([ETG, *words, "--store", STORE], capture_output=True, text=True, stdin=subprocess.DEVNULL, timeout=60)
        if done.returncode == 0 or "--early" not in done.stderr:
            record.note("commands that were not refused for --early", "", f"{words}: {done.stderr[-200:]}")


stage, shapes = Stage(["--hold", f"{HOLD}s"], ["--early"]), dict[str, str]()
record = stage.record
stage.play(tick)
record.await_output(200)
time.sleep(12)
record.judge_store()
failing = record.failing()
stage.traffic.judge_backend("the backend", stage.backend, {it.id for trace in failing for it in trace.spans if not it.is_dropped})
for trace in failing:
    judge_copies(trace)
waits = {it.id: waits_of(it) for it in failing if stage.arrivals[it.spans[2].id] and not any(span.is_late for span in it.spans)}
stage.judge_waits("quiet", {id: max(it[0]) for id, it in waits.items()}, 10)
stage.judge_waits("growing", {id: max(it[1]) for id, it in waits.items() if shapes[id] == "grows"}, 20)
early = sum(stage.arrivals[record.traces[it].spans[2].id][0].at < record.printed_at.get(it, 0) - 3 for it in waits)
say(f"{early} of {len(waits)} were at the backend over 3 s before their release")
if early < 20:
    record.note("runs in which hardly a trace was sent early", "")
judge_refusals()
stage.conclude()
