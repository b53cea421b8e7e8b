"""A real Collector works off its queue after a fault, while a second sender is prompt. Each trace has its failing root from the prompt
sender, and at the same moment a child through the Collector. The bucket takes 100 ms. Every trace must come out with both spans.

how=plain    no fault. The Collector gets 55 small requests a second, a little more than it can pass on over HTTP/1. Control: it uses
gRPC
how=outage   the only receiver is killed, and is back after `away` seconds. The Collector needs about half of what it can send. Control:
no kill
how=beside   the same kill for 82 s, but the prompt sender has a second, healthy receiver. The Collector is nearly idle, and uses gRPC.
Control: no kill
how=first    the senders start 82 s before the store's first receiver does. The Collector is nearly idle, and uses gRPC. Control: they
start after it
how=restart  the bucket is slow for a while, so that the queue grows. It uses gRPC. One of two receivers is then killed and started at
once. Control: no kill
how=future   the same overload, in which one healthy span ends an hour ahead. Control: that span's time is right With `errors=1` the
child fails instead of the root, which `lookback=SECONDS` can then cost. With `or_marked=1` a trace may be partial if it is marked.
"""

import itertools
import queue
import time

from cluster import Cluster, Exporter, names, start_collector
from harness import SERVER, Sender, background, give_up, new_trace, now, option, request, say, sleep_until, span, until, verdict

how, is_control = option("how", "outage"), option("control", 0)
rate, is_late = option("rate", {"plain": 55, "beside": 5, "first": 5}.get(how, 22)), how == "first" and not is_control
cluster = Cluster(
    2 if how in ("restart", "beside") else 1,
    1,
    1,
    bucket=True,
    faulty=True,
    start=not is_late,
    settings=["--lookback", f"{option('lookback', 300)}s"],
)


def latency(seconds):
    return (cluster.folder / "flaky").write_text(f"0 {seconds}")


latency(0.1)
receiver, seen = cluster.receivers[0], cluster.follow()
protocol = option("protocol", "grpc" if how in ("restart", "future", "beside", "first") or how == "plain" and is_control else "http")
collector = start_collector(cluster, receiver, protocol, option("queue", 1000 if how == "plain" else 5000))
began, sent, roots, is_on, local, prompt = now(), {}, queue.Queue(), True, Sender(4318), Exporter([cluster.receivers[-1].ip])


def produce():
    for n in itertools.count():
        sleep_until(began + n / rate)
        if not is_on:
            return
        trace = new_trace()
        local.post(request([span(trace, parent=1, name="child", error=n % 5 == 0 and option("errors", 0))], "stock")) == 200 or give_up(
            "the Collector's queue is full"
        )
        if n % 5 == 0:
            sent[trace.hex()] = now()
            roots.put(span(trace, id=1, name="root", kind=SERVER, error=not option("errors", 0)))


def export():
    while True:
        time.sleep(1)
        batch = [roots.get() for _ in range(roots.qsize())]
        batch and background(prompt.deliver, request(batch, "front"))


background(produce), background(export)
time.sleep(15)
if how == "plain":
    back = began
    time.sleep(option("after", 45))
    say("etg status:", cluster.status())
elif how == "first":
    time.sleep(67)
    is_late and cluster.start(cluster.nodes)
    back = now()
    time.sleep(60)
elif how in ("outage", "beside"):
    is_control or receiver.kill()
    time.sleep(option("away", 82 if how == "beside" else 60))
    is_control or receiver.start()
    back = now()
    say("the receiver is back")
    time.sleep(option("after", 60 if how == "beside" else 110))
else:
    latency(0.4)
    time.sleep(10)
    if how == "future":
        Sender(4318).post(request([span(new_trace(), start=None if is_control else time.time() + 3600)], "stock"))
    time.sleep(option("overload", 50))
    say("the bucket is quick again:", cluster.status())
    latency(0.1)
    if how == "restart" and not is_control:
        receiver.kill()
        receiver.start()
    back = now()
    time.sleep(30)
is_on = False
until(lambda: all(it in seen for it in list(sent)), 150)
time.sleep(20)
(output, marks), (late, _) = names(cluster), names(cluster, "--late")
dropped = collector.read_text().count("Dropping data")
partial = [it for it in sent if sorted(output.get(it, [])) != ["child", "root"]]
unmarked = [it for it in partial if it not in marks]
say(
    f"the Collector has dropped {dropped} requests; {sum(it not in output for it in sent)} traces are missing; "
    f"{sum(it in late for it in partial)} children are in late records"
)
say(sum(len(output.get(it, []) + late.get(it, [])) < 2 for it in sent), "traces have lost a span for good")
unmarked and say(
    f"the unmarked ones began from {sent[unmarked[0]] - back:.0f} to {sent[unmarked[-1]] - back:.0f} s after the fault's end. The last:\n",
    cluster.etg("show", unmarked[-1])[1].decode()[:700],
)
dropped and give_up("the Collector gave up")
wrong = unmarked if option("or_marked", 0) else partial
verdict(bool(wrong), f"{len(partial)} of {len(sent)} traces are partial, {len(unmarked)} of them without a mark")
