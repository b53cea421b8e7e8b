"""One small Collector has a slow link of its own, which carries half of what it sends for 70 s. The receiver and its
link are healthy. Another service's traces must still be out within 10 s. Control: the link is fast."""

import http.client
import random

from cluster import HUB, Cluster, sh, start_collector
from harness import SERVER, Sender, background, give_up, new_trace, now, option, request, say, sleep_until, span, until, verdict

cluster = Cluster(1)
receiver, seen, sent, seconds = cluster.receivers[0], cluster.follow(), {}, option("seconds", 70)
start_collector(cluster, receiver, option("protocol", "grpc"))
sh("ip addr add 10.9.0.2/24 dev hub")


def branch_office():
    local, began = Sender(4318), now()
    for number in range(10 * (seconds + 15)):
        local.post(request([span(new_trace(), tags={"pad": random.randbytes(10_000).hex()})], "branch"))
        sleep_until(began + number / 10)


background(branch_office)
connection, began = http.client.HTTPConnection(receiver.ip, 4317, source_address=("10.9.0.2", 0)), now()
for second in range(seconds + 15):
    if second == 15 and not option("control", 0):
        sh(
            "tc qdisc add dev hub root handle 1: htb && "
            f"tc class add dev hub parent 1: classid 1:1 htb rate {option('kbit', 480)}kbit && "
            f"tc filter add dev hub parent 1: protocol ip u32 match ip src {HUB} match ip dport 4317 0xffff flowid 1:1"
        )
    trace = new_trace()
    body = request([span(trace, kind=SERVER, error=True)], "innocent")
    connection.request("POST", "/v1/traces", body, {"Content-Type": "application/x-protobuf"})
    reply = connection.getresponse()
    reply.read()
    reply.status == 200 or give_up("a request was refused")
    sent[trace.hex()] = now()
    sleep_until(began + second + 1)
say(cluster.status())
until(lambda: all(it in seen for it in sent), 240)
waits = [round(seen.get(it, now()) - at) for it, at in sent.items()]
verdict(max(waits) > 15, f"the other service's traces waited up to {max(waits)} s: {waits[::8]}")
