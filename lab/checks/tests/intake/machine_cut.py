"""With `--balanced`, a receiver's machine is cut off for 30 s, just after one of its senders has exited. Its other sender moves, and
nobody connects to it again. All traces must be whole, and those that begin a minute after the cut must have no mark.

With `stuck=SECONDS` the receiver reaches only the log again, and its sender keeps trying it for that much longer. All traces must be whole
or marked. Control: no cut."""

import socket
import struct
import time

from cluster import Cluster, Exporter, names
from harness import SERVER, background, new_trace, now, option, request, say, span, until, verdict

stuck_seconds = option("stuck", 0)
cluster = Cluster(bucket=True, settings=["--balanced"])
(lost, healthy), seen, sent = cluster.receivers, cluster.follow(), {}
web, stock, job = Exporter([healthy.ip]), Exporter([lost.ip] if stuck_seconds else [lost.ip, healthy.ip]), Exporter([lost.ip])
is_over = False


def send_traces():
    while not is_over:
        trace = new_trace()
        sent[trace.hex()] = now()
        background(web.deliver, request([span(trace, 1, name="root", kind=SERVER, error=True)], "web"))
        background(stock.deliver, request([span(trace, 2, 1, name="child")], "stock"))
        time.sleep(1)


background(send_traces)
for _ in range(15):
    job.deliver(request([span(new_trace())], "job"))
    time.sleep(1)
[it.close() for it in job.idle]
spare = Exporter([lost.ip])  # The receiver closes a connection that has a request in it, so only an idle one is sure to show the cut.
spare.deliver(request([span(new_trace())], "stock"))
time.sleep(2)
# A balancer resets its connections, so nothing of them is sent again after the cut.
[it.sock.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0)) for it in stock.idle + spare.idle]
stock.at = 1
lost.cut(not option("control", 0))
time.sleep(10)
spare.idle[0].close()
time.sleep(20)
stuck_seconds and lost.drop("in tcp dport 4317", "out tcp sport 4317")
lost.cut(False)
time.sleep(stuck_seconds)
lost.drop()
healed_at = now()
time.sleep(80)
say(cluster.status(), cluster.problems())
is_over = True
until(lambda: sent.keys() <= seen.keys(), 120)
output, marks = names(cluster)
partial = [id for id in sent if len(output.get(id, ())) < 2]
unmarked = [id for id in partial if id not in marks]
later = [id for id, at in sent.items() if at > healed_at + 60]
marked, longest = sum(id in marks for id in later), max(seen.get(id, now()) - at for id, at in sent.items())
verdict(
    bool(unmarked if stuck_seconds else partial or marked),
    f"{len(partial)} of {len(sent)} traces are partial, {len(unmarked)} of them without a mark; the longest wait is {longest:.0f} s; "
    f"{marked} of the {len(later)} that began a minute after the cut are marked",
)
