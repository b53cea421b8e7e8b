"""A receiver is killed beside a healthy one, runs for 2 s between two tries of its sender, and is then away for longer than the
lookback. That sender retries the error of a trace whose other spans the healthy receiver has acknowledged. All must be output. Control:
the receiver is away throughout, which is longer.
`lookback=300` has the default settings, and takes nine minutes."""

import itertools
import time

from cluster import Cluster, Exporter, names
from harness import SERVER, background, give_up, new_trace, now, option, request, say, sleep_until, span, until, verdict

lookback = option("lookback", 40)
cluster = Cluster(settings=["--lookback", f"{lookback}s"])
lost, seen, trace = cluster.receivers[0], cluster.follow(), new_trace()
stock, front = Exporter([lost.ip], jitter=(1, 1)), Exporter([cluster.receivers[1].ip])
background(lambda: [(front.post(request([span(new_trace())], "front")), time.sleep(0.2)) for _ in itertools.count()])
for _ in range(15):
    stock.deliver(request([span(new_trace())], "stock"))
    time.sleep(1)
lost.kill()
lost_at = now()
time.sleep(1)
front.deliver(
    request([span(trace, id=1, name="root", kind=SERVER, seconds=0.02), span(trace, parent=1, name="sibling")], "front")
) or give_up("refused")
sending = background(stock.deliver, request([span(trace, parent=1, name="error", error=True)], "stock"))
if not option("control", 0):
    sleep_until(lost_at + 16)
    lost.start()
    time.sleep(2)
    lost.kill()
sleep_until(lost_at + lookback + 100)
lost.start()
sending.join()
say(f"the error is acknowledged {now() - lost_at:.0f} s after the kill, at try {sum(it[0] > lost_at for it in stock.tries)}")
until(lambda: trace.hex() in seen, 180)
time.sleep(15)
(output, marks), (late, _) = names(cluster), names(cluster, "--late")
found = output.get(trace.hex(), []) + late.get(trace.hex(), [])
verdict(
    sorted(found) != ["error", "root", "sibling"],
    f"of three acknowledged spans, the trace and its late records have {found}. {marks.get(trace.hex(), 'It has no mark')}",
)
