"""Version 5 has output ten traces, and its log has dropped their errors. After a migration, each gets a late span, which must be
output (W7). The log is shorter than the lookback. In the control the old release goes on instead."""

import random
import time

from checker import Record, read, release, show, up
from harness import ETG, give_up, new_trace, option, until, verdict

old, record = release("bfd119b"), Record()
flags = ["--reach-time", "2s", "--log-size", "20MB"]
cluster, traces = up(old, "old", *flags), [new_trace() for _ in range(10)]
record.send(*[(it, "root", dict(id=1, error=True)) for it in traces])
for _ in range(400):
    record.send(*[(new_trace(), "other", dict(tags={"body": random.randbytes(10_000).hex()})) for _ in range(8)])
    time.sleep(0.1)
cluster.stop()
program, store = (old, "old") if option("control", 0) else (ETG, "new")
show(ETG, "migrate", "--from", "old", "--store", "new")
cluster = up(program, store, *flags)
record.send(*[(it, "after", dict(parent=1)) for it in traces])
time.sleep(3)
record.send((last := new_trace(), "last", dict(error=True)))
until(lambda: last.hex() in read(store, program=program)[0], 120) or give_up("nothing is output")
time.sleep(10)
late = read(store, "--late", program=program)[0]
lost = [name for it in traces for name in record.spans[it.hex()][1:] if name not in sum(late.get(it.hex(), []), [])]
verdict(
    bool(lost),
    f"{len(lost)} acknowledged late spans are in no output: {set(lost)}; {len(read(store, program=program)[1])} traces are marked",
)
