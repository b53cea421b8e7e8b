"""One of two receivers is killed just after it has acknowledged the failing root of a trace. Nothing is declared.

how=moves: its sender moves to the other receiver, but the request with the child rests until 33 s after the kill, as after three failures.
The trace must be whole, or with `or_marked=1` be marked. In the control that request comes after 7 s.
how=dies: the sender is lost too, and has no more spans. The trace must be out within 90 s. In the control the sender goes on at the other.
"""

import itertools
import time

from cluster import Cluster, Exporter, names
from harness import SERVER, background, give_up, new_trace, now, option, request, sleep_until, span, until, verdict

how, is_control = option("how", "moves"), option("control", 0)
cluster, trace = Cluster(), new_trace()
(lost, healthy), seen = cluster.receivers, cluster.follow()
sender, other = Exporter([lost.ip]), Exporter([healthy.ip])
background(lambda: [(other.post(request([span(new_trace())], "other")), time.sleep(0.2)) for _ in itertools.count()])
for _ in range(30):
    sender.deliver(request([span(new_trace())], "stock"))
    time.sleep(1)
sender.deliver(request([span(trace, 1, name="root", kind=SERVER, error=True)], "stock"))
lost.kill()
lost_at = now()
if how == "dies":
    if is_control:
        time.sleep(5)
        Exporter([healthy.ip]).deliver(request([span(new_trace())], "stock"))
    is_out = until(lambda: trace.hex() in seen, 90)
    verdict(not is_out, f"{now() - lost_at:.0f} s after the loss, the trace is {'' if is_out else 'not '}out: {cluster.status()}")
time.sleep(1)
child = request([span(trace, 2, 1, name="child")], "stock")
sleep_until(lost_at + 7)
moved = Exporter([healthy.ip])
background(lambda: [(moved.post(request([span(new_trace())], "stock")), time.sleep(1)) for _ in itertools.count()])
is_control or sleep_until(lost_at + 33)
Exporter([healthy.ip]).deliver(child)
until(lambda: trace.hex() in seen, 120) or give_up("the trace did not come out")
output, marks = names(cluster)
spans = sorted(output[trace.hex()])
is_excused = option("or_marked", 0) and trace.hex() in marks
verdict(spans != ["child", "root"] and not is_excused, f"the trace has the spans {spans}; marked: {trace.hex() in marks}")
