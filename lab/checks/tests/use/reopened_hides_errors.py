"""Default settings, no fault. Stream 1 falls silent and is ended, as the status advises. Stream 0 goes on, and pauses with 100 errors
that are not yet out. The .done file is removed, and stream 1 catches up. It has a healthy span of each of those traces, 15,000 lines
from the error. With control=1 it is never ended."""

import time
from pathlib import Path

from files import CONTROL, Cluster, append, end, healthy, line, make_streams, new_id, output
from harness import give_up, until, verdict

paths, early, ids = make_streams(2), new_id(), [new_id() for _ in range(100)]
cluster = Cluster("--collectors", 2)
append(paths[1], healthy(1_000))
CONTROL or end(paths[1:])
time.sleep(2)
# At 50,000 lines the watermark is 30,000. One trace lies across it, and is output early.
append(
    paths[0],
    healthy(29_000)
    + line(early)
    + healthy(1_999)
    + line(early, tags="error=1")
    + healthy(8_999)
    + "".join(line(it, tags="error=1") for it in ids)
    + healthy(9_900),
)
CONTROL or until(output, 30) or give_up("nothing is output")
Path(f"{paths[1]}.done").unlink(missing_ok=True)
append(paths[1], healthy(24_000) + "".join(line(it) for it in ids) + healthy(24_900))
time.sleep(2)
[append(it, healthy(30_000)) for it in paths]
time.sleep(3)
end(paths)
until(lambda: cluster.process.poll() is not None, 60) or give_up("it did not finish")
out = {it[0].split("|")[0]: it for it in output()}
missing = sum(it not in out for it in ids)
verdict(
    missing > 0,
    f"{missing} of 100 error traces are never output; etg up exits with {cluster.process.poll()}"[:900],
)
