"""Two machines each write one file, and have the other's 8 s late, all the time. The reach is 3 s, and a trace's second span comes in
the other file 2 s after its error. After 12 s of traffic, which shows the lag, the streams are quiet for 24 s. Traffic resumes, and 1.5
s later one collector is killed. With control=1 there is no quiet time. With kill=0 nobody is killed."""

import collections
import time

from common import CONTROL, HOME, STORE, etg, line, output, start, stop
from harness import ETG, free_port, give_up, new_trace, now, option, sleep_until, until, verdict

lag, folders, ports, ids = 8, [HOME / "a", HOME / "b"], [free_port() for _ in range(3)], []
[it.mkdir() for it in folders]
copies = [[open(it / f"s{n}.log", "ab", buffering=0) for n in range(2)] for it in folders]
etg("init", "--streams", folders[0], "--reach-time", "3s")[0] == 0 or give_up("etg init has failed")


def address(n):
    return f"127.0.0.1:{ports[n]}"


collectors = [
    start(ETG, "collector", "--store", STORE, "--streams", folders[n], "--follow", "--listen", address(n), "--memory", "96MB")
    for n in range(2)
]
assembler = start(
    ETG,
    "assembler",
    "--store",
    STORE,
    "--id",
    0,
    "--listen",
    address(2),
    "--assemblers",
    address(2),
    "--collectors",
    f"{address(0)},{address(1)}",
    "--memory",
    "96MB",
)
time.sleep(3)
began, due = now(), collections.defaultdict(list)
for turn in range(540):
    if turn < 120 or (CONTROL or turn >= 360) and turn < 440:
        ids.append(new_trace().hex())
        for stream, at, text in [(0, turn, line(ids[-1], id=1, error=True)), (1, turn + 20, line(ids[-1], id=2))]:
            due[at].append((copies[stream][stream], text))
            due[at + 10 * lag].append((copies[1 - stream][stream], text))
    [file.write(text) for file, text in due[turn]]
    turn == 375 and option("kill", 1) and stop(collectors[1])
    sleep_until(began + (turn + 1) / 10)
until(lambda: time.sleep(1) or len(output()) == len(ids) or assembler.poll(), 60)
traces, marks = output(), etg("cat", "--format", "lines")[2]
partial = [id for id in ids if traces.get(id) != [["1", "2"]]]
verdict(
    bool(partial),
    f"{len(traces)} of {len(ids)} traces are out, {len(partial)} lack a span, and {sum(id not in marks for id in partial)} of "
    f"those have no mark; {len(output('--late'))} late records",
)
