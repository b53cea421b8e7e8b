"""Traces are kept by ID, on the page, by a condition and by links, while machines and exporters fail. stage.py has the options.

A request that was confirmed must be met. One that has failed may be. With `drop=1`, a policy drops the error traces of one shape.
"""

import http.client
import os
import random
import re
import subprocess
import threading
import time
from collections import Counter
from collections.abc import Callable
from functools import partial

from connectors.common import HOME, start
from entries import Entries
from harness import ETG, attributes, background, field, give_up, listens, now, option, say, until
from joined import FLAKY, STORE
from record import Span, Trace, parse
from stage import EXPORTER_FAILS, Stage

PAGE, CUSTOMERS, SINCE, LINKS_MAX, LOOKBACK, DROPS = 16686, 60, 30, 128, 90, option("drop", 0)
# A Collector acknowledges a span before it has entered, and in a fault long before.
KNOWS_ENTRY = option("senders", "direct") == "direct"
POLICIES = """policies:
  - {name: errors, type: status_code, status_code: {status_codes: [ERROR]}}
  - name: noise
    type: drop
    drop: {drop_sub_policy: [{name: noisy, type: string_attribute, string_attribute: {key: noisy, values: ["yes"]}}]}
"""


def keep(*words: str) -> subprocess.CompletedProcess[str]:
    began = now()
    command = [ETG, "keep", "--store", STORE, *words]
    done = subprocess.run(command, capture_output=True, text=True, stdin=subprocess.DEVNULL, env=os.environ | FLAKY)
    durations.append(now() - began)
    return done


def confirm(trace_ids: list[str]) -> None:
    for it in trace_ids:
        confirmed_at.setdefault(it, now())


def by_id(traces: list[Trace]) -> None:
    ids = [it.id for it in traces]
    allowed.update(ids)
    entered = {it.id for it in traces if KNOWS_ENTRY and any(span.id in stage.acknowledged_at for span in it.spans)}
    done = keep(*ids, stranger := Trace().id)
    if done.returncode:
        return say("etg keep has failed:", done.stderr[-200:])
    confirm(ids)
    for it in [it for it in [*entered, stranger] if (it in done.stdout + done.stderr) != (it == stranger)]:
        record.note("named wrongly as found or not found", it, (done.stdout + done.stderr)[-200:])


def on_the_page(traces: list[Trace]) -> None:
    for it in traces:
        allowed.add(it.id)
        connection = http.client.HTTPConnection("127.0.0.1", PAGE, timeout=120)
        connection.request("PUT", f"/api/etg/keep/{it.id}")
        status = connection.getresponse().status
        confirm([it.id]) if status == 204 else say("the page has answered", status)


def by_condition(customer: int) -> None:
    began = now()
    done = keep("--where", f'attributes["customer"] == {customer}', "--since", f"{SINCE}s")
    ended = now()
    until(lambda: KNOWS_ENTRY or entries.read_until > ended, 120) or give_up("the log's segments cannot be read")
    for it in [it for it, number in list(customers.items()) if number == customer]:
        trace = record.traces[it]
        acknowledged_at = stage.acknowledged_at.get(trace.spans[1].id, ended)
        entered_at = [acknowledged_at] if KNOWS_ENTRY else entries.times.get(trace.spans[1].id, [ended])
        if max(entered_at) > began - SINCE - 3:
            allowed.add(it)
        if done.returncode == 0 and trace.began_at > ended - SINCE and min(entered_at) < began:
            confirm([it])
        if any(acknowledged_at < edge < max(entered_at) for edge in (began, began - SINCE - 3)):
            queued.add(it)
    done.returncode and say("etg keep --where has failed:", done.stderr[-200:])


def ask(how: Callable[[], None]) -> None:
    askers.append(background(how))


def healthy(shape: str, links: bytes = b"") -> Trace:
    trace = record.new_trace()
    shapes[trace.id], customers[trace.id] = shape, random.randrange(CUSTOMERS)
    stage.add(trace)
    stage.add(trace, extra=attributes(9, {"customer": customers[trace.id]}))
    stage.add(trace, extra=links)
    return trace


def links_to(traces: list[Trace]) -> bytes:
    return b"".join(field(13, field(1, bytes.fromhex(it.id)) + field(2, bytes.fromhex(it.spans[0].id))) for it in traces)


def begin_consumer(count: int) -> None:
    """Each producer links to a further trace, which is two hops away."""
    producers = [healthy("linked", links_to([healthy("two hops away")])) for _ in range(count)]
    consumer = record.new_trace()
    stage.after(random.uniform(0, 20), partial(stage.add, consumer, is_error=True, extra=links_to(producers)))
    linked_by.update({it: consumer.id for it in sorted(it.id for it in producers)[:LINKS_MAX]})


def add_as_new(span: Span) -> None:
    span.start_micros = time.time_ns() // 1000
    stage.traffic.add(span)


def begin_asked(shape: str) -> None:
    """Begins a trace, and plans the request for it."""
    trace, ask_after = healthy(shape) if shape not in ("not begun", "open", "too old") else record.new_trace(), random.uniform(8, 30)
    shapes[trace.id] = shape
    if shape == "not begun":
        ask_after = 0
        for seconds in (8, 8, 9):
            stage.after(seconds, partial(stage.add, trace))
    elif shape == "open":
        stage.after(random.uniform(10, 35), partial(stage.traffic.add, Span(trace)))
        stage.add(trace)
    elif shape == "too old":
        # Nothing but the store's memory of the first span tells that the trace lacks it, so that span counts as dropped.
        root, ask_after = Span(trace), LOOKBACK + 25
        stage.traffic.add(Span(trace, is_dropped=True))
        stage.after(LOOKBACK + 15, partial(add_as_new, root))
    elif shape == "growing":
        ask_after = random.uniform(0, 20)
        for seconds in range(2, 24, 2):
            stage.after(seconds, partial(stage.add, trace))
    elif shape in ("failed", "dropped"):
        ask_after = random.uniform(0, 30)
        stage.add(trace, is_error=True, extra=attributes(9, {"noisy": "yes" if shape == "dropped" else "no"}))
    elif shape in ("fails later", "gets a late span"):
        stage.after(ask_after + random.uniform(0, 15), partial(stage.add, trace, shape == "fails later", shape != "fails later"))
    for delay in [ask_after, ask_after + random.uniform(0, 15)][: random.choice([1, 1, 2])]:
        stage.after(delay, partial(wanted.append, trace))


def tick() -> None:
    for _ in range(5):
        healthy("not asked for")
    begin_asked(random.choice(["over", "over", "not begun", "open", "growing", "failed", "dropped", "fails later", "gets a late span"]))
    if random.random() < 0.1 and now() < 25:
        begin_asked("too old")
    if random.random() < 0.1:
        begin_consumer(LINKS_MAX + 20 if random.random() < 0.05 else 3)
    if random.random() < option("conditions", 0.01):
        ask(partial(by_condition, random.randrange(CUSTOMERS)))


def ask_for_wanted() -> None:
    if wanted:
        ask(partial(random.choice([by_id, on_the_page]), wanted.copy()))
        wanted.clear()
    if stage.due:
        stage.after(1, ask_for_wanted)


def follow_sampled() -> None:
    cat = start(ETG, "cat", "--follow", "--class", "sampled", "--format", "lines", "--store", STORE, stdout=subprocess.PIPE, text=True)
    for line in cat.stdout:
        sampled_at.setdefault(line[:32], now())


def judge_sampled(owed: set[str]) -> set[str]:
    """Returns the IDs of the traces that were output as sampled ones."""
    text, warnings = record.cat("--class", "sampled")
    outputs, late = parse(text), parse(record.cat("--class", "sampled", "--late")[0])
    record.marks |= dict(re.findall(r"trace (\w+) is possibly incomplete(.*)", warnings))
    counts = Counter(rows[0][0] for rows in outputs)
    for it in counts.keys() - allowed:
        record.note("kept without a request", it, shapes.get(it, ""))
    for trace in [record.traces[it] for it in owed | counts.keys()]:
        own = [rows for rows in outputs if rows[0][0] == trace.id]
        if not trace.has_error():
            record.judge_trace(trace, own, [row for rows in late if rows[0][0] == trace.id for row in rows])
        elif len(own) > 1:
            record.note("output twice as sampled", trace.id)
    return set(counts)


(HOME / "policies.yaml").write_text(POLICIES)
settings = ["--follow-links", "--lookback", f"{LOOKBACK}s", *["--policies", str(HOME / "policies.yaml")] * DROPS]
stage = Stage(settings, ["--early"] * option("early", 0))
record, allowed, wanted, askers = stage.record, set[str](), list[Trace](), list[threading.Thread]()
shapes, customers, linked_by = dict[str, str](), dict[str, int](), dict[str, str]()
confirmed_at, sampled_at, durations = dict[str, float](), dict[str, float](), list[float]()
entries, queued = Entries("customer"), set[str]()
start(ETG, "query", "--store", STORE, "--listen", f"127.0.0.1:{PAGE}", log="page.log", env=FLAKY)
until(lambda: listens(PAGE), 60)
background(follow_sampled)
stage.after(1, ask_for_wanted)
stage.play(tick)
by_id(wanted)
for thread in askers:
    thread.join()
allowed.update(linked_by)
owed = confirmed_at.keys() | linked_by.keys()
record.await_output(200)
until(lambda: owed <= sampled_at.keys() | record.printed_at.keys(), 150)
time.sleep(12)
record.judge_store()
sampled = judge_sampled(owed)
# A dropped trace whose request has failed may or may not be exported.
exported = sampled | {it.id for it in record.failing() if it.id in owed or not DROPS or shapes.get(it.id) != "dropped"}
exported |= {it for it in allowed if any(stage.arrivals[span.id] for span in record.traces[it].spans)}
spans = {span.id for it in exported for span in record.traces[it].spans if not span.is_dropped or stage.arrivals[span.id]}
stage.traffic.judge_backend("the backend", stage.backend, spans)
for it in [it for it in exported if not EXPORTER_FAILS and any(len(stage.arrivals[span.id]) > 1 for span in record.traces[it].spans)]:
    if not (option("early", 0) and it in record.marks):
        record.note("at the backend with a span twice", it, shapes.get(it, ""))
say(f"The slowest of {len(durations)} commands took {max(durations):.1f} s. Kept:", dict(Counter(shapes.get(it) for it in sampled)))
say(f"{len(queued)} traces were in a Collector's queue at an end of the time that a condition was for")
for finding, examples in record.findings.items():
    say(f"{finding}:", dict(Counter(shapes.get(it[:32]) for it in examples)))
stage.judge_waits("kept", {it: sampled_at[it] - confirmed_at[it] for it in sampled & confirmed_at.keys() if shapes[it] == "over"}, 15)
stage.judge_waits("linked", {it: sampled_at[it] - record.printed_at[by] for it, by in linked_by.items() if it in sampled_at}, 15)
stage.conclude()
