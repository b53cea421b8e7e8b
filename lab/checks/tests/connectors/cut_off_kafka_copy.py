"""Two copies share an export to Kafka. The packets of one to the broker are dropped. The other must take over once it has not delivered
for 10 s.

With control=1 the copy is killed instead."""

import subprocess
import time

from common import CONTROL, STORE, Kafka, logged, start, stop, up_with_otlp
from harness import ETG, background, give_up, new_trace, now, request, span, until, verdict

kafka, (cluster, sender), sent = Kafka(), up_with_otlp("--reach-time", "1s"), {}
topic = kafka.topic("out", 4)
copies = [
    start(
        "setpriv",
        "--regid",
        7000 + n,
        "--clear-groups",
        ETG,
        "export",
        "kafka",
        "--store",
        STORE,
        "--to",
        topic,
        "--shares",
        4,
        log=f"exporter-{n}",
    )
    for n in range(2)
    if not time.sleep(8 * n)
]


def send():
    while not time.sleep(0.1):
        ids = [new_trace() for _ in range(10)]
        sender.deliver(request([span(it, error=True) for it in ids])) and sent.update({it.hex(): now() for it in ids})


def arrives(since, seconds):
    time.sleep(3)
    awaited = {id for id, at in list(sent.items()) if at > since}
    return until(lambda: awaited <= {it.key().decode() for it in kafka.consume("out", 10)}, seconds)


background(send)
time.sleep(15)
arrives(now(), 90) or give_up("nothing is exported")


def count(words):
    return len(logged("exporter-1", [words], 100).splitlines())


until(lambda: count("is taken") > count("is handed over"), 90) or give_up("the copy has no share")
rule = f"table inet cut {{ chain out {{ type filter hook output priority 0; meta skgid 7001 tcp dport {kafka.ports[1]} drop; }}; }}"
stop(copies[1]) if CONTROL else subprocess.run(["nft", "-f", "-"], input=rule, text=True, check=True)
arrives(cut_at := now(), 150)
verdict(now() - cut_at > 40, f"the traces of its shares have waited {now() - cut_at:.0f} s")
