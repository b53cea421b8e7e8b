"""400 busy files of lines have a reach of 60 s, and the nodes the default memory. Each trace is due a reach and 2 s after its error.
The control has 16 files."""

import subprocess

from harness import ETG, background, new_trace, now, option, sleep_until, verdict
from rig import Cluster

files, reach, sent, seen = 16 if option("control", 0) else option("files", 400), option("reach", 60), {}, {}
cluster = Cluster("--reach-time", f"{reach}s", files=files, input="lines", memory="512MB")
cat = subprocess.Popen([ETG, "cat", "--follow", "--format", "lines", "--store", cluster.store], stdout=subprocess.PIPE)
background(lambda: [seen.setdefault(line[:32].decode(), now()) for line in cat.stdout])
while (at := now()) < option("seconds", 200):
    for stream in range(files):
        cluster.send(f"{new_trace().hex()}|1|1|0|1|s|n|h|\n".encode(), stream)
    cluster.send(f"{(trace := new_trace().hex())}|1|1|0|1|s|n|h|error=1\n".encode())
    sent[trace] = now()
    sleep_until(at + 0.3)
waits = sorted(seen.get(id, now()) - at - reach for id, at in sent.items() if now() - at > reach)
verdict(waits[-1] > 10, f"beyond the reach, the median wait is {waits[len(waits) // 2]:.1f} s and the longest {waits[-1]:.1f} s")
