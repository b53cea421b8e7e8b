"""The newest plans are lost, and so is the end of the file that they had listed. After the rewind the file grows again.

Every span that is written afterwards must be counted. In the control the file loses nothing.
"""

import time

from checker import Stream, show
from harness import ETG, until, verdict
from rig import CONTROL, STORE, counted, into_file, plans

stream, FLAGS = Stream(), ["--reach-time", "2s", "--run-dir", "run", "--span-metrics"]


def traffic(seconds):
    load = into_file(stream)
    time.sleep(seconds)
    load.stop()
    return load


cluster, first = stream.up(*FLAGS), traffic(5)
time.sleep(5)
kept_bytes, kept_plans, lost = stream.file.tell(), len(plans()), traffic(10)
until(lambda: time.sleep(1) or counted()[0] == first.spans() + lost.spans(), 40)
cluster.stop()
before = sum(counted())
for it in plans()[kept_plans:]:
    it.unlink()
CONTROL or stream.file.truncate(kept_bytes)
show(ETG, "accept-gap", "--store", STORE, "--streams", stream.folder, "--yes")
cluster, new = stream.up(*FLAGS), traffic(15)
until(lambda: time.sleep(1) or sum(counted()) == before + new.spans(), 35)
verdict(
    sum(counted()) - before != new.spans(),
    f"of {new.spans()} new spans, {counted()[0] - before} are counted and {counted()[1]} are said not to be",
)
