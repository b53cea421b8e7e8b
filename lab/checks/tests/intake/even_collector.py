"""A Collector with its defaults sends 30 small requests a second to a receiver on a bucket of 100 ms. For 40 s, the
receiver's link carries only two thirds of that. The failing roots come from another service, over the same link.
Every trace must be whole. folder=1: the store is a folder. Control: the link is fast."""

import time
from concurrent.futures import ThreadPoolExecutor

from clients import connect, padding, post
from cluster import HUB, Cluster, names, sh, start_collector
from harness import SERVER, Sender, give_up, new_trace, now, option, request, say, sleep_until, span, until, verdict

RATE = 30
exports = ThreadPoolExecutor(1)  # the other service sends one request at a time
on_bucket = not option("folder", 0)
cluster = Cluster(option("receivers", 1), bucket=on_bucket, faulty=on_bucket)
(cluster.folder / "flaky").write_text("0 0.1")
receiver, seen, traces = cluster.receivers[0], cluster.follow(), []
start_collector(cluster, receiver, option("protocol", "http"))
front, local, began = connect(receiver, HUB), Sender(4318), now()
for number in range(50 * RATE):
    if number == 10 * RATE and not option("control", 0):
        sh(
            f"tc qdisc add dev {receiver.link} root handle 1: htb && "
            f"tc class add dev {receiver.link} parent 1: classid 1:1 htb rate {option('kbit', 200)}kbit && "
            f"tc filter add dev {receiver.link} parent 1: protocol ip u32 match ip dport 4317 0xffff flowid 1:1"
        )
    trace = new_trace()
    child = request([span(trace, parent=1, name="child", tags=padding(1_400))], "stock")
    local.post(child) == 200 or give_up("the Collector refused")
    if number % RATE == 0:
        exports.submit(post, front, request([span(trace, id=1, name="root", kind=SERVER, error=True)], "front"))
        traces.append(trace.hex())
    sleep_until(began + number / RATE)
say(cluster.status())
time.sleep(30)
until(lambda: all(it in seen for it in traces), 60) or give_up("not all are output")
output, marks = names(cluster)
partial = [it for it in traces if len(output[it]) < 2]
unmarked = sum(it not in marks for it in partial)
verdict(bool(partial), f"{len(partial)} of {len(traces)} traces are partial, {unmarked} of those unmarked")
