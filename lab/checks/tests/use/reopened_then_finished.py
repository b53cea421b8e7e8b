"""A silent stream is ended and opened again, as the status advises. Before it writes, the other stream is ended. Then it writes 10
errors. At no time do both have a .done file. With control=1 the first was never ended."""

import time
from pathlib import Path

from files import CONTROL, Cluster, append, end, line, make_streams, new_id, output
from harness import give_up, until, verdict

paths, flags = make_streams(2), ["--collectors", 2, "--reach-time", "2s"]
cluster = Cluster(*flags)
[append(it, line(new_id(), tags="error=1")) for it in paths]
CONTROL or end(paths[1:])
until(lambda: len(output()) == 2, 30) or give_up("nothing is output")
Path(f"{paths[1]}.done").unlink(missing_ok=True)
time.sleep(4)
end(paths[:1])
time.sleep(4)
code = cluster.process.poll()
[append(paths[1], line(new_id(), tags="error=1")) for _ in range(10)]
if code is not None:
    cluster = Cluster(*flags)
until(lambda: len(output()) == 12, 15)
verdict(
    len(output()) < 12,
    f"{len(output())} of 12 error traces are out; etg up's exit code was {code}, and the last run said: {cluster.said().strip()[-230:]}",
)
