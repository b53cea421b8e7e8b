"""Two collectors each have a copy of two files, and the second copy is 10 s behind. In both, a trace's second span comes 1 s after its
error, with a reach of 3 s.

The first collector is killed. Each trace must come out whole. With control=1 it is not killed. Further `collectors` read the second
copy."""

import os
import signal
import time

from common import CONTROL, HOME, STORE, etg, line, logged, output, start, stop
from harness import ETG, free_port, give_up, new_trace, now, option, say, sleep_until, until, verdict

lag, folders, ports, ids = option("lag", 10), [HOME / "near", HOME / "far"], [free_port() for _ in range(option("collectors", 2) + 1)], []
[it.mkdir() for it in folders]
copies = [[open(it / f"s{n}.log", "ab", buffering=0) for n in range(2)] for it in folders]
settings = ["--reach-time", "3s"]
etg("init", "--streams", folders[0], *settings)[0] == 0 or give_up("etg init has failed")


def address(n):
    return f"127.0.0.1:{ports[n]}"


collectors = [
    start(ETG, "collector", "--store", STORE, "--streams", folders[min(n, 1)], "--follow", "--listen", address(n), "--memory", "96MB")
    for n in range(len(ports) - 1)
]
listed = ",".join(map(address, range(len(collectors))))
assembler = start(
    ETG,
    "assembler",
    "--store",
    STORE,
    "--id",
    0,
    "--listen",
    address(-1),
    "--assemblers",
    address(-1),
    "--collectors",
    listed,
    "--memory",
    "96MB",
)
time.sleep(3)
began, texts = now(), []
for turn in range(10 * (40 + lag)):
    if turn < 400:
        ids += [new_trace().hex()] * (turn < 390)
        texts.append([line(ids[-1], id=1, error=True) * (turn < 390), line(ids[turn - 10], id=2) if turn >= 10 else b""])
    for files, at in zip(copies, [turn, turn - 10 * lag], strict=False):
        [file.write(text) for file, text in zip(files, texts[at] if 0 <= at < 400 else [], strict=False)]
    turn == 200 and not CONTROL and (stop(collectors[0]) if option("how", "kill") == "kill" else os.kill(collectors[0].pid, signal.SIGSTOP))
    sleep_until(began + (turn + 1) / 10)
until(lambda: time.sleep(1) or len(output()) == len(ids) or assembler.poll(), 90)
len(output()) == len(ids) or verdict(
    True, f"only {len(output())} of {len(ids)} traces are out, and the assembler's exit code is {assembler.poll()}: {logged(count=1)}"
)
traces, marks = output(), etg("cat", "--format", "lines")[2]
partial = [id for id in ids if traces[id] != [["1", "2"]]]
say(logged(), len(output("--late")), "late records")
verdict(
    bool(partial),
    f"{len(partial)} of {len(ids)} traces lack their second span, and {sum(id not in marks for id in partial)} of those have no mark",
)
