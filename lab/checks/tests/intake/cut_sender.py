"""Senders are cut off from a healthy receiver for 30 s, just after each has delivered the failing root of a trace. Its child is sent 1 s
later, and retried until it is acknowledged. Another sender stays in touch. Every trace must come out with both spans.

how=twin  one sender is cut off, and another instance with the same resource opens a connection 3 s later. Control: it has another
resource
how=many  3,000 senders are cut off. Control: 1,500 are
how=leaderless  one sender is cut off while the only assembler is away, and retries 14 s after both are back. Control: the assembler
stays"""

import http.client
import itertools
import resource
import time

from cluster import Cluster, Exporter, names, sh
from harness import SERVER, background, give_up, new_trace, now, option, request, say, sleep_until, span, until, verdict

how, is_control = option("how", "twin"), option("control", 0)
resource.setrlimit(resource.RLIMIT_NOFILE, (20000, 20000))
cluster = Cluster()
receiver, seen, count = cluster.receivers[0], cluster.follow(), 1 if how != "many" else 1500 if is_control else 3000
sh("ip addr add 10.9.0.2/24 dev hub")
headers, healthy = {"Content-Type": "application/x-protobuf"}, Exporter([receiver.ip])
background(lambda: [(healthy.post(request([span(new_trace())], "other")), time.sleep(0.2)) for _ in itertools.count()])


def connect():
    return http.client.HTTPConnection(receiver.ip, 4317, timeout=10, source_address=("10.9.0.2", 0))


def post_all(connections, make):
    [it.request("POST", "/v1/traces", request([make(n)], f"stock{n}"), headers) for n, it in enumerate(connections)]


def acknowledged(connections):
    replies = [it.getresponse() for it in connections]
    all([it.read() is not None and it.status == 200 for it in replies]) or give_up("a request was refused")


traces, connections = [new_trace() for _ in range(count)], [connect() for _ in range(count)]
for n, it in enumerate(connections):
    it.request("POST", "/v1/traces", request([span(new_trace())], f"stock{n}"), headers)
    n % 50 == 49 and time.sleep(0.05)
acknowledged(connections)
time.sleep(30)
post_all(connections, lambda n: span(traces[n], id=1, name="root", kind=SERVER, error=True))
acknowledged(connections)
receiver.drop("in ip saddr 10.9.0.2", "out ip daddr 10.9.0.2")
cut_at = now()
how == "leaderless" and not is_control and cluster.assemblers[0].kill()
time.sleep(1)
children = [span(it, parent=1, name="child") for it in traces]
post_all(connections, lambda n: children[n])
sleep_until(cut_at + 3)
if how == "twin":
    Exporter([receiver.ip]).post(request([span(new_trace())], "another" if is_control else "stock0"))
sleep_until(cut_at + 11)
[it.close() for it in connections]  # the try has timed out, and so will the next
sleep_until(cut_at + 30)
receiver.drop()
time.sleep(2)
if how == "leaderless":
    is_control or cluster.assemblers[0].start()
    time.sleep(14)
connections = [connect() for _ in range(count)]
post_all(connections, lambda n: children[n])
acknowledged(connections)
say(f"all children are acknowledged; {len(seen)} traces were out before")
until(lambda: all(it.hex() in seen for it in traces), 120)
time.sleep(10)
output, marks = names(cluster)
partial = [it.hex() for it in traces if sorted(output.get(it.hex(), [])) != ["child", "root"]]
unmarked = [it for it in partial if it not in marks]
unmarked and say(
    f"one came out {seen.get(unmarked[0], 0) - cut_at:.0f} s after the cut:\n", cluster.etg("show", unmarked[0])[1].decode()[:700]
)
verdict(bool(partial), f"{len(partial)} of {count} traces are partial, {len(unmarked)} of them without a mark")
