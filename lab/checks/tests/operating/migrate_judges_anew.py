"""A file of lines grows while a store of version 5 is stopped and migrated. Each failing trace has a call, and `error=1` 10,000 lines
later.

The store has the rule http.status_code>=500. The call has http.response.status_code=503, which only later releases match. In the control
it has 200.
"""

import random
import time

from checker import Process, read, release, run, show
from harness import ETG, SCRATCH, background, give_up, new_trace, option, say, until, verdict

old, streams, traces, is_on = release("bfd119b"), SCRATCH / "streams", [], True
streams.mkdir()
file = open(streams / "a.log", "ab", buffering=0)
flags = ["--streams", streams, "--collectors", 1, "--assemblers", 1, "--error-rule", "http.status_code>=500"]


def line(trace, name, tags):
    return f"{trace}|{time.time_ns() // 1000}|{random.getrandbits(60):x}|0|5|shop|{name}|host|{tags}\n"


def traffic():
    """Batches of 1,000 lines, each of which begins one failing trace and ends another."""
    due, healthy = [None] * 10, "".join(line(new_trace().hex(), "other", "a=b") for _ in range(998))
    while is_on or any(due):
        due.append(new_trace().hex() if is_on else None)
        lines = [healthy]
        lines += [line(it, "call", f"http.response.status_code={200 if option('control', 0) else 503}") for it in due[-1:] if it]
        lines += [line(it, "root", "error=1") for it in [due.pop(0)] if it]
        file.write("".join(lines).encode())
        traces.extend(filter(None, due[-1:]))
        time.sleep(0.01)


writer, cluster = background(traffic), Process(old, "up", "--store", "old", "--follow", *flags)
until(lambda: len(read("old", program=old)[0]) > 300, 90) or give_up(cluster.text())
cluster.stop()
show(ETG, "migrate", "--from", "old", "--store", "new")
is_on = False
writer.join()
show(ETG, "up", "--store", "new", *flags)[0] and give_up("etg up has failed")
say(run(ETG, "status", "--store", "new")[1].splitlines()[0])
run(old, "up", "--store", "old", *flags)


def lacking(output):
    return sum(output.get(it) != [["call", "root"]] for it in traces)


lost = lacking(read("new")[0])
verdict(
    lost > 0,
    f"{lost} of {len(traces)} traces with `error=1` are not output after the migration; if the old release goes on instead, "
    f"{lacking(read('old', program=old)[0])} are not",
)
