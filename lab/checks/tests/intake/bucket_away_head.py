"""OTLP on a bucket whose server answers 404 NoSuchBucket for 5 s, and is then back intact. No node may exit. Control: the server is
paused instead."""

import itertools
import signal
import time

from cluster import Cluster, Exporter
from harness import background, new_trace, option, request, span, verdict

c = Cluster(1, bucket=True)
sender = Exporter([c.receivers[0].ip])
background(lambda: [(sender.post(request([span(new_trace(), error=True)])), time.sleep(0.1)) for _ in itertools.count()])
for count in range(1, 5):
    time.sleep(12)
    c.bucket.send_signal(signal.SIGSTOP) if option("control", 0) else (c.folder / "s3/traces").rename(c.folder / "away")
    time.sleep(5)
    c.bucket.send_signal(signal.SIGCONT) if option("control", 0) else (c.folder / "away").rename(c.folder / "s3/traces")
    time.sleep(2)
    for it in c.nodes:
        it.is_running() or verdict(True, f"after outage {count}, {it.name} has exited: {it.log.read_text().splitlines()[-1]}")
verdict(False, "all nodes run after four outages")
