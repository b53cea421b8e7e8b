"""So many failing traces are output, and then each gains a late span every 0.4 s, as leaked IDs and long streams do. Other failing
traces are timed meanwhile. The control has the same rate of late spans, but takes other traces for them every 20 s. Options: traces,
seconds."""

import subprocess
import time
from pathlib import Path

from harness import ETG, background, new_trace, now, option, request, say, sleep_until, span, verdict
from rig import Cluster, many

count, seconds, control = option("traces", 16000), option("seconds", 280), option("control", 0)
cluster, sent, seen = Cluster(memory="512MB"), {}, {}
cat = subprocess.Popen(
    [ETG, "cat", "--follow", "--format", "lines", "--service", "other", "--store", cluster.store], stdout=subprocess.PIPE
)
background(lambda: [seen.setdefault(line[:32].decode(), now()) for line in cat.stdout])


def fail():
    traces = [new_trace() for _ in range(count)]
    cluster.send(request([span(it, 1, error=True) for it in traces]))
    return traces


def cpu():
    return sum(map(int, Path(f"/proc/{cluster.nodes['assembler', 0].pid}/stat").read_text().rsplit(")")[-1].split()[11:13])) / 100


traces = upcoming = fail()
time.sleep(12)
began, used = now(), cpu()


def longest(since):
    return max(seen.get(id, now()) - at for id, at in list(sent.items()) if seen.get(id, now()) >= since)


for step in range(int(seconds / 0.4)):
    sleep_until(began + step * 0.4)
    if control and step % 50 == 0:
        traces, upcoming = upcoming, fail()
    cluster.send(request([many(it, [step + 2])[0] for it in traces]))
    cluster.send(request([span(other := new_trace(), error=True)], "other"))
    sent[other.hex()] = now()
    if step % 100 == 99:
        say(
            f"longest wait {longest(now() - 40):.1f} s, the assembler uses {(cpu() - used) / 40:.2f} cores and "
            f"{cluster.peaks['assembler'] >> 20} MiB"
        )
        used = cpu()
verdict(
    longest(now() - 80) > 11, f"after {seconds} s of {count * 2.5:.0f} late spans a second, other traces wait {longest(now() - 80):.1f} s"
)
