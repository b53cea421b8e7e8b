"""A real Collector gets a few more requests than it can pass on to a receiver whose bucket takes 100 ms.

Each trace has its failing root from a prompt sender, and a child through the Collector. All must come out whole.

how=timers  all clocks are right. SDKs hold each child for 0 to 4.5 s, as their batch timers do
how=clocks  children are sent at once, by five hosts whose clocks differ by up to `spread` seconds
With control=1 the Collector gets less than it can pass on, so it has no queue.
"""

import queue
import random
import time

from cluster import Cluster, Exporter, names, start_collector
from harness import SERVER, Sender, background, give_up, new_trace, now, option, request, say, sleep_until, span, until, verdict

HOW, SPREAD = option("how", "timers"), option("spread", 20.0)
RATE = 20 if option("control", 0) else option("rate", 55)
cluster = Cluster(1, 1, 1, bucket=True, faulty=True, settings=["--lookback", "300s"])
(cluster.folder / "flaky").write_text("0 0.1")
receiver, seen = cluster.receivers[0], cluster.follow()
collector = start_collector(cluster, receiver, "http", 1000)
local, prompt, roots, sent = Sender(4318), Exporter([receiver.ip]), queue.Queue(), {}


def export_roots():
    while True:
        time.sleep(0.5)
        batch = [roots.get() for _ in range(roots.qsize())]
        batch and background(prompt.deliver, request(batch, "front"))


# The first 20 s are calm.
moments = [n / 20 for n in range(400)] + [20 + n / RATE for n in range(RATE * option("seconds", 60))]
events = []
for number, at in enumerate(moments):
    trace, held = new_trace(), random.uniform(0, 4.5) if HOW == "timers" else 0
    events.append((at + held, "child", trace, at))
    number % 5 or events.append((at, "root", trace, at))
background(export_roots)
began, wall = now(), time.time()
for due, name, trace, at in sorted(events):
    sleep_until(began + due)
    if name == "root":
        sent[trace.hex()] = at
        roots.put(span(trace, id=1, name="root", kind=SERVER, error=True))
        continue
    skew = SPREAD * random.randrange(5) / 4 if HOW == "clocks" else 0
    child = span(trace, parent=1, name="child", start=wall + at - skew - 0.01)
    local.post(request([child], "stock")) == 200 or give_up("the Collector's queue is full")
until(lambda: all(it in seen for it in sent), 100)
time.sleep(15)
output, marks = names(cluster)
"Dropping data" in collector.read_text() and give_up("the Collector gave up")
partial = [it for it in sent if sorted(output.get(it, [])) != ["child", "root"]]
partial and say(f"the partial ones began from {sent[partial[0]]:.0f} to {sent[partial[-1]]:.0f} s")
unmarked = sum(it not in marks for it in partial)
verdict(bool(partial), f"{len(partial)} of {len(sent)} traces are partial, {unmarked} of them without a mark")
