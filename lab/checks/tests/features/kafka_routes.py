"""Kafka exporters with and without --where are killed, paused and divided while nodes fail. Each topic must get its spans exactly once.

With `release=COMMIT`, that release runs the cluster and the exporter without a condition for the first 25 s.
"""

import subprocess
import time
from collections import Counter

from connectors.common import CONTROL, STORE, Kafka, logged, spans_of, start, stop
from faults import RELEASE, Cluster, dice, pause
from fleet import PAYMENTS, Queue, Traffic, owed_by_route
from harness import CACHE, ETG, background, free_port, now, option, say, until
from record import Record


class Route:
    def __init__(self, topic: str, has_condition: bool, program: object = ETG) -> None:
        self.topic, self.has_condition, self.url, self.shares = topic, has_condition, kafka.topic(topic, 4), 1
        self.copies = [self.start(program), self.start(program)]

    def start(self, program: object = ETG) -> subprocess.Popen[bytes]:
        flags = ["--shares", self.shares, *["--where", PAYMENTS] * self.has_condition]
        return start(program, "export", "kafka", "--store", STORE, "--to", self.url, *flags, log=self.topic)

    def restart(self, place: int) -> None:
        stop(self.copies[place])
        self.copies[place] = self.start()

    def chaos(self) -> None:
        while time.sleep(dice.uniform(3, 10)) or now() < end + 20:
            how, place = dice.choice(["kill", "kill", "pause", "divide"]), dice.randrange(2)
            say(f"{self.topic}: {how}")
            self.shares = min(4, self.shares * 2) if how == "divide" else self.shares
            pause([self.copies[place].pid], dice.uniform(1, 12)) if how == "pause" else self.restart(place)

    def consume(self) -> Counter[str]:
        return Counter(it.span_id.hex() for message in kafka.consume(self.topic) for it in spans_of(message.value()))

    def judge(self) -> None:
        owed = owed_by_route(traffic, "all", self.has_condition)
        until(lambda: owed <= self.consume().keys(), 90)
        got = self.consume()
        for trace in record.traces.values():
            if wrong := {it.id: got[it.id] for it in trace.spans if got[it.id] != (it.id in owed)}:
                record.note(f"wrong in the topic {self.topic}", trace.id, f"has spans so many times: {wrong}")
        say(f"{self.topic} has {got.total()} spans.", logged(self.topic, count=2))


kafka, port, record = Kafka(), free_port(), Record()
cluster = Cluster(
    "--listen-otlp", f"127.0.0.1:{port}", "--collectors", 2, "--assemblers", 2, "--keep-slower-than", "2s", "--reach-time", "3s"
)
record.follow()
routes, sender = [Route("everything", False, CACHE / f"etg-{RELEASE}" if RELEASE else ETG)], Queue(lambda: [f"127.0.0.1:{port}"])
traffic, end = Traffic(record, [sender], slow_share=0.05), now() + option("seconds", 60)
threads = [background(traffic.run, end, 20)]
if RELEASE:
    time.sleep(25)
    cluster.outage(lambda: None)
    time.sleep(3)
    [routes[0].restart(it) for it in range(2)]
routes.append(Route("payments", True))
threads += [background(it.chaos) for it in routes if not CONTROL]
CONTROL or cluster.chaos(end, ["collector", "assembler"])
for thread in threads:
    thread.join()
sender.bodies.join()
record.await_output(90)
time.sleep(10)
record.judge_store()
for route in routes:
    route.judge()
record.conclude()
