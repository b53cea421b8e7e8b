"""In a rolling upgrade, one receiver is of the last release and one is new. Both have the same flags for redaction.
A sender gets no reply from the first, and retries at the second. The spans must count once.

With `control=1` both receivers are new. `flag=matches` uses a pattern in place of a key.
"""

import time

from checker import Process, read, release, run
from harness import ETG, SERVER, Sender, listens, new_trace, option, request, span, until, verdict

OLD = release("57fcce70")
FLAGS = {"key": ["--redact", "user.id"], "matches": ["--redact-matches", "[0-9]{16}"]}[option("flag", "key")]
STORE = ["--store", "store"]

run(OLD, "init", *STORE, "--request-log", "--reach-time", "2s", "--span-metrics")
for number, program in enumerate([ETG if option("control", 0) else OLD, ETG]):
    Process(program, "receiver", *STORE, "--id", number, "--listen-otlp", f"127.0.0.1:{4317 + number}", *FLAGS)
Process(ETG, "collector", *STORE)
Process(ETG, "assembler", *STORE, "--listen", "127.0.0.1:7401", "--collectors", "127.0.0.1:7400", "--assemblers", "127.0.0.1:7401")
until(lambda: listens(4317) and listens(4318), 30)

traces, tags = [new_trace() for _ in range(20)], {"enduser.id": "ann", "sent_at_micros": 1799492000123456}
body = request([span(it, id=1, name="root", kind=SERVER, error=True, tags=tags) for it in traces])
Sender(4317).deliver(body)  # this reply is taken to be lost
Sender(4318).deliver(body)
until(lambda: time.sleep(1) or len(read("store")[0]) == len(traces), 60)
time.sleep(8)
output, marks = read("store")
doubled = sum(it != [["root"]] for it in output.values())
lines = run(ETG, "metrics", *STORE)[1].split("\n")
counted = sum(int(it.split()[-1]) for it in lines if it.startswith("traces_span_metrics_calls_total"))
verdict(
    doubled > 0 or counted != len(traces),
    f"{doubled} of {len(output)} traces have their span twice, {len(marks)} are marked; "
    f"the span metrics count {counted} of {len(traces)} spans",
)
