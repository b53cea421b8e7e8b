"""With files and span metrics, the newest plans are lost and rewound while the file grows. The cluster is started, killed once it has
planned a little, and started again.
Every span must be counted, or show as uncounted. In the control it is not killed."""

import time

from checker import Stream, counts, show
from harness import ETG, until, verdict
from rig import CONTROL, STORE, counted, into_file, plans

stream = Stream()


def start():
    return stream.up("--reach-time", "2s", "--run-dir", "run", "--span-metrics")


cluster, load = start(), into_file(stream)
time.sleep(25), cluster.stop()
[it.unlink() for it in plans()[-20:]]
show(ETG, "accept-gap", "--store", STORE, "--streams", stream.folder, "--yes")
time.sleep(5)
kept, cluster = len(plans()), start()
if not CONTROL:
    until(lambda: len(plans()) > kept + 1, 30)
    cluster.kill()
    cluster = start()
time.sleep(10), load.stop()
until(lambda: time.sleep(1) or sum(counted()) == load.spans(), 40)
until(lambda: time.sleep(1) or not load.record.check(STORE), 60)
verdict(
    sum(counted()) != load.spans(),
    f"of {load.spans()} spans, (counted, said to be uncounted) are {counted()}; faults of traces: {counts(load.record.check(STORE))}",
)
