"""Many browsers share one resource. Every ten seconds one of them sends a request and vanishes, while the others go on.
The traces of the others must be prompt and have no mark. In the control none vanishes."""

import http.client
import time

from cluster import Cluster, Exporter, names, sh
from harness import SERVER, new_trace, now, option, request, span, until, verdict

HEADERS = {"Content-Type": "application/x-protobuf", "User-Agent": "Mozilla/5.0 (X11; Linux x86_64)"}

cluster = Cluster(receivers=1)
receiver, seen = cluster.receivers[0], cluster.follow()
stays, sent, vanished = Exporter([receiver.ip]), {}, {}
for tick in range(100):
    if tick % 20 == 10 and not option("control", 0):
        address = f"10.9.0.{50 + len(vanished)}"
        sh(f"ip addr add {address}/24 dev hub")
        vanished[address] = http.client.HTTPConnection(receiver.ip, 4317, timeout=10, source_address=(address, 0))
        vanished[address].request("POST", "/v1/traces", request([span(new_trace())], "web"), HEADERS)
        vanished[address].getresponse().read()
        receiver.drop(*(f"in ip saddr {it}" for it in vanished))
    trace = new_trace()
    stays.deliver(request([span(trace, 1, kind=SERVER, error=True)], "web"), HEADERS)
    sent[trace.hex()] = now()
    time.sleep(0.5)
until(lambda: sent.keys() <= seen.keys(), 150)
marked, waits = len(names(cluster)[1].keys() & sent.keys()), sorted(seen.get(id, now()) - at for id, at in sent.items())
median = waits[len(waits) // 2]
verdict(bool(marked or median > 20), f"{marked} of {len(sent)} traces are marked, and half wait over {median:.0f} s")
