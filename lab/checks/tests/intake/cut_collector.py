"""A real Collector, on HTTP/1, is cut off from a healthy receiver for 20 s. Each trace has its failing root from it, and a child from it
4 s later.
The bucket takes 100 ms. Every trace must come out with both spans. Control: the Collector uses gRPC."""

import http.client
import itertools
import time

from cluster import HUB, Cluster, names, sh, start_collector
from harness import SERVER, Sender, background, give_up, new_trace, now, option, request, say, sleep_until, span, until, verdict

cluster = Cluster(1, bucket=True, faulty=True)
(cluster.folder / "flaky").write_text("0 0.1")
receiver, seen, sent, local = cluster.receivers[0], cluster.follow(), {}, Sender(4318)
collector = start_collector(cluster, receiver, option("protocol", "grpc" if option("control", 0) else "http"))
sh("ip addr add 10.9.0.2/24 dev hub")
healthy = http.client.HTTPConnection(receiver.ip, 4317, source_address=("10.9.0.2", 0))
background(
    lambda: [
        (
            healthy.request("POST", "/v1/traces", request([span(new_trace())], "other"), {"Content-Type": "application/x-protobuf"}),
            healthy.getresponse().read(),
        )
        for _ in itertools.count()
    ]
)
began, traces = now(), [new_trace() for _ in range(400)]
for n, trace in enumerate(traces + [None] * 40):
    sleep_until(began + n / 10)
    n == 150 and receiver.drop(f"in ip saddr {HUB} tcp dport 4317", f"out ip daddr {HUB} tcp sport 4317")
    n == 350 and receiver.drop()
    trace and local.post(request([span(trace, id=1, name="root", kind=SERVER, error=True)], f"front{n % 20}"))
    n >= 40 and local.post(request([span(traces[n - 40], parent=1, name="child")], f"front{n % 20}"))
until(lambda: all(it.hex() in seen for it in traces), 150)
time.sleep(30)
(output, marks), (late, _) = names(cluster), names(cluster, "--late")
"Dropping data" in collector.read_text() and give_up("the Collector gave up")
partial = [it.hex() for it in traces if sorted(output.get(it.hex(), [])) != ["child", "root"]]
say("partial:", [(n, it.hex() in marks, it.hex() in late) for n, it in enumerate(traces) if it.hex() in partial][::4])
verdict(
    bool(partial),
    f"{len(partial)} traces are partial, {sum(it not in marks for it in partial)} of them without a mark, "
    "of the 40 that had only their root delivered at the cut",
)
