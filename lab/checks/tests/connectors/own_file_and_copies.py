"""Five machines each write one file, and have copies of the other four that are 10 s behind. Each has a collector. There is no fault.

A trace's two spans are written at the same moment to two files, and so are in every copy at the same moment. With control=1 the copies
are not behind."""

import random
import time

from common import CONTROL, HOME, STORE, etg, line, logged, output, start
from harness import ETG, free_port, give_up, new_trace, now, option, sleep_until, until, verdict

count, lag, ids, texts = option("machines", 5), 0 if CONTROL else option("lag", 10), [], []
folders, addresses = [HOME / f"machine-{n}" for n in range(count)], [f"127.0.0.1:{free_port()}" for _ in range(count + 1)]
[it.mkdir() for it in folders]
copies = [[open(it / f"s{n}.log", "ab", buffering=0) for n in range(count)] for it in folders]
etg("init", "--streams", folders[0], "--reach-time", "5s")[0] == 0 or give_up("etg init has failed")
[
    start(ETG, "collector", "--store", STORE, "--streams", folder, "--follow", "--listen", address, "--memory", "96MB")
    for folder, address in zip(folders, addresses, strict=False)
]
assembler = start(
    ETG,
    "assembler",
    "--store",
    STORE,
    "--id",
    0,
    "--listen",
    addresses[-1],
    "--assemblers",
    addresses[-1],
    "--collectors",
    ",".join(addresses[:-1]),
    "--memory",
    "96MB",
)
time.sleep(3)
began = now()
for turn in range(300 + 10 * lag):
    if turn < 300:
        ids.append(new_trace().hex())
        texts.append(dict(zip(random.sample(range(count), 2), [line(ids[-1], id=1, error=True), line(ids[-1], id=2)], strict=False)))
    for machine, files in enumerate(copies):
        for stream, file in enumerate(files):
            at = turn - 10 * lag * (stream != machine)
            file.write(texts[at].get(stream, b"") if 0 <= at < 300 else b"")
    sleep_until(began + (turn + 1) / 10)
until(lambda: time.sleep(1) or len(output()) == len(ids) or assembler.poll(), 60)
traces, marks = output(), etg("cat", "--format", "lines")[2]
len(traces) == len(ids) or verdict(
    True, f"only {len(traces)} of {len(ids)} traces are out, and the assembler's exit code is {assembler.poll()}: {logged(count=1)}"
)
partial = [id for id in ids if sorted(traces[id][0]) != ["1", "2"]]
verdict(
    bool(partial),
    f"{len(partial)} of {len(ids)} traces lack their second span, and {sum(id not in marks for id in partial)} of those have no mark",
)
