"""IN3's case (the only receiver is away for 60 s, and a real Collector then works off its queue), with one change: twice: the receiver
is killed again 1 s after it is ready, and started at once.  again: that happens 40 s later.  all: all nodes are stopped, not only the
receiver. leader: the leader is killed while the queue drains.  clock: the clock of the Collector's hosts is off by `ahead` seconds.
none: only `rate` differs. Control: no such change, and IN3's rate of 22, whose queue is gone within two minutes."""

import itertools
import queue
import signal
import time

from cluster import Cluster, Exporter, names, start_collector
from harness import SERVER, Sender, background, give_up, new_trace, now, option, request, say, sleep_until, span, until, verdict

how, is_control, change = "outage", 0, "" if option("control", 0) else option("change", "twice")
rate, is_late = option("rate", {"plain": 55, "beside": 5, "first": 5}.get(how, 22)), how == "first" and not is_control
rate = 22 if option("control", 0) else rate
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
        local.post(
            request(
                [
                    span(
                        trace,
                        parent=1,
                        name="child",
                        start=time.time() + (change == "clock") * option("ahead", -30),
                        error=n % 5 == 0 and option("errors", 0),
                    )
                ],
                "stock",
            )
        ) == 200 or give_up("the Collector's queue is full")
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
lost = cluster.nodes if change == "all" else [receiver]
[it.signal(signal.SIGTERM if change == "all" else signal.SIGKILL) for it in lost], [it.process.wait() for it in lost]
time.sleep(option("away", 60))
cluster.start(lost)
back = now()
if change in ("twice", "again"):
    time.sleep(option("lives", 1.0) if change == "twice" else 40), receiver.kill(), receiver.start()
while now() < back + 100:
    time.sleep(10), say(cluster.status()[:140])
    if change == "leader":
        cluster.assemblers[0].kill(), cluster.assemblers[0].start()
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
verdict(bool(partial), f"{len(partial)} of {len(sent)} traces are partial, {len(unmarked)} of them without a mark")
