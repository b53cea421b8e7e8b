"""Many files each get one span every 0.35 s. Within the lookback, all their traces then fail. In the control only one small trace does.
Options: files, seconds, memory (MiB), and spans (of each trace; 0 makes them all one long job)."""

import resource
import time

from harness import new_trace, now, option, request, say, sleep_until, span, until, verdict
from rig import Cluster, many

resource.setrlimit(resource.RLIMIT_NOFILE, (8192, 8192))
files, seconds, memory, control = option("files", 200), option("seconds", 200), option("memory", 64), option("control", 0)
cluster = Cluster("--reach-time", "6s", files=files, memory=f"{memory}MiB")
size, traces, count, began = 20 if control else option("spans", 0), [new_trace()], 0, now()
while now() < began + seconds:
    at = now()
    for stream in range(files):
        count += 1
        traces += [new_trace()] * (size > 0 and count % size == 0)
        cluster.send(request(many(traces[-1], [count + 1])), stream)
    sleep_until(at + 0.35)
before, failed_at = dict(cluster.peaks), now()
cluster.send(request([span(it, 1, error=True) for it in (traces[:1] if control else traces)]))
time.sleep(1)
cluster.send(request([span(other := new_trace(), error=True)]))
until(lambda: time.sleep(2) or cluster.names(other)[0], 400) or say("another trace is not out:", cluster.status())
say(f"{count} spans in {len(traces)} traces. Another failing trace has waited {now() - failed_at - 1:.0f} s.", cluster.problems())
peak = cluster.peaks["assembler"]
verdict(
    peak > memory << 20, f"the assembler had {before['assembler'] >> 20} MiB before the errors and {peak >> 20} MiB after, of {memory} MiB"
)
