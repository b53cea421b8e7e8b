"""The only receiver is away for 122 s. A sender uses gRPC's default channel, and gives a batch up after 10 s of retries, as the SDKs do.
Its channel is still backing off long after the receiver is back, so it goes on dropping. Each trace that lacks its span must be marked.
Control: it has a new channel for each try."""

import time

import grpc
from cluster import Cluster, Exporter, names
from harness import SERVER, background, give_up, new_trace, now, option, request, say, span, until, verdict

cluster = Cluster(1)
receiver, seen, sent, dropped, is_on = cluster.receivers[0], cluster.follow(), {}, set(), True


def connect(*options):
    return grpc.insecure_channel(f"{receiver.ip}:4317", [("grpc.enable_http_proxy", 0), *options])


channel, front = connect(), Exporter([receiver.ip])


def export(trace):
    body, deadline = request([span(trace, parent=1, name="child")], "stock"), now() + 10
    while now() < deadline:
        try:
            used = connect(("grpc.use_local_subchannel_pool", 1)) if option("control", 0) else channel
            return used.unary_unary("/opentelemetry.proto.collector.trace.v1.TraceService/Export")(body, timeout=5)
        except grpc.RpcError:
            time.sleep(1)
    dropped.add(trace.hex())


def produce():
    while is_on:
        sent[(trace := new_trace()).hex()] = now()
        background(export, trace), background(front.deliver, request([span(trace, id=1, name="root", kind=SERVER, error=True)], "front"))
        time.sleep(0.5)


background(produce)
time.sleep(10)
receiver.kill()
time.sleep(option("away", 122))
cluster.start([receiver])
back = now()
time.sleep(65)
is_on = False
until(lambda: all(it in seen for it in sent), 200) or give_up("not all traces are out")
output, marks = names(cluster)
unmarked = [it for it in sent if it in dropped and "child" not in output[it] and it not in marks]
dropped and say(
    f"the sender has dropped {len(dropped)} spans, the last of a trace that began {max(sent[it] for it in dropped) - back:.0f} s "
    "after the receiver was back"
)
unmarked and say(cluster.etg("show", unmarked[-1])[1].decode()[:700])
verdict(bool(unmarked), f"{len(unmarked)} traces lack a span that was dropped because of the outage, and have no mark")
