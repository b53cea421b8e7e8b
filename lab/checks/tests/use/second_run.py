"""`etg up` is started a second time in the same folder, and that run is stopped with Ctrl-C. `case` is status or targets. The control
has no second run."""

import json
import time
from pathlib import Path

from files import CONTROL, Cluster, append, healthy, line, make_streams, new_id, output, status
from harness import give_up, listens, option, until, verdict

paths, cluster = make_streams(2), Cluster()


def write():
    [append(it, line(new_id(), tags="error=1") + healthy(21_000)) for it in paths]


write()
until(lambda: len(output()) == 2, 30) or give_up("nothing is output")
time.sleep(12)
if not CONTROL:
    second = Cluster()
    time.sleep(5)
    second.stop()
if option("case", "status") == "targets":
    write()
    until(lambda: len(output()) == 4, 60) or give_up("the first run does not go on")
    targets = [it["targets"][0] for it in json.loads(Path("etg-data/run/targets.json").read_text())]
    dead = sum(not listens(int(it.rpartition(":")[2])) for it in targets)
    verdict(dead > 0, f"the first run works, and {dead} of the {len(targets)} addresses in targets.json are dead")
time.sleep(option("seconds", 60))
cluster.process.poll() is None or give_up("the first run has exited")
it = status()["verdict"]
verdict(
    it["condition"] == "stopped",
    f"the first run has all its nodes, and after a quiet minute the status is `{it['condition']}`: {it['sentence']}",
)
