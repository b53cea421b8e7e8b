"""One of three steady Collectors is cut off from healthy receivers, and a second fault comes during the cut.

The Collectors are real, and have their defaults. Nothing announces the spans that wait in the queue of the one that is cut off.
way=       which packets are lost, as in CUTS. With `paused` none is, and that Collector's process is stopped
shared=1   has all Collectors come from one address
second=    none, leader, assemblers, collectors, receivers, pause, stall, everything or restart, `after` so many seconds of the cut
"""

import signal
import time
from collections.abc import Callable

from connectors.common import CONTROL, HOME, nodes, start
from faults import Cluster, pause, send_signal
from fleet import Queue, Traffic
from harness import CACHE, background, give_up, now, option, say, sleep_until, until
from network import HUB, Host, shell
from record import Record

CUT_SECONDS, SECOND = option("cut", 40), option("second", "none")
CUTS = {
    "both": ["in tcp sport 4317", "out tcp dport 4317"],
    "in": ["in tcp sport 4317"],
    "out": ["out tcp dport 4317"],
    "large": ["out tcp dport 4317 ip length > 300"],
    "lossy": ["out tcp dport 4317 numgen random mod 100 < 60"],
    "paused": [],
}
collector_pids: list[int] = []


def start_collector(host: Host, port: int, protocol: str) -> Queue:
    (HOME / f"{host.name}.yaml").write_text(f"""
receivers: {{otlp: {{protocols: {{http: {{endpoint: '{host.ip}:4318'}}}}}}}}
exporters: {{otlp_{protocol}: {{endpoint: 'http://{HUB}:{port}', tls: {{insecure: true}}, sending_queue: {{queue_size: 10000}}}}}}
service: {{telemetry: {{metrics: {{level: none}}}}, pipelines: {{traces: {{receivers: [otlp], exporters: [otlp_{protocol}]}}}}}}
""")
    process = start(*host.inside, CACHE / "check-otelcol", "--config", HOME / f"{host.name}.yaml", log=f"{host.name}.log")
    collector_pids.append(process.pid)
    until(lambda: "Everything is ready" in (HOME / f"{host.name}.log").read_text(), 60) or give_up("no Collector")
    return Queue(lambda: [f"{host.ip}:4318"], workers=1)


def pids(role: str) -> list[int]:
    return [it["pid"] for it in nodes() if role in ("", it["role"])]


def restart() -> None:
    cluster.process.terminate()
    cluster.process.wait()
    cluster.outage(lambda: None)


SECOND_FAULTS: dict[str, Callable[[], object]] = {
    "none": lambda: None,
    "leader": lambda: send_signal(pids("assembler")[:1], signal.SIGKILL),
    "assemblers": lambda: send_signal(pids("assembler"), signal.SIGKILL),
    "collectors": lambda: send_signal(pids("collector"), signal.SIGKILL),
    "receivers": lambda: send_signal(pids("receiver"), signal.SIGKILL),
    "pause": lambda: pause(pids(""), 4),
    "stall": lambda: pause(pids("collector"), 14),
    "everything": lambda: cluster.outage(lambda: None),
    "restart": restart,
}

listening = ["--listen-otlp", f"{HUB}:4317", "--listen-otlp", f"{HUB}:4327", "--no-tls"]
cluster = Cluster(*listening, "--collectors", 2, "--assemblers", 2, *filter(None, [option("declared", "")]))
hosts, record = [Host(it) for it in range(11, 14)], Record()
if option("shared", 0):
    shell("nft 'add table ip n; add chain ip n c { type nat hook input priority 100; }'")
    shell("nft 'add rule ip n c iif hub tcp dport { 4317, 4327 } snat to 10.9.0.99'")
senders = [start_collector(host, port, option("protocol", "grpc")) for host, port in zip(hosts, [4317, 4317, 4327], strict=True)]
record.follow()
cut_at = now() + 20
sending = background(Traffic(record, senders).run, cut_at + CUT_SECONDS + 10, 10)
sleep_until(cut_at)
say("the cut begins")
CONTROL or hosts[0].drop(*CUTS[option("way", "both")])
if option("way", "both") == "paused" and not CONTROL:
    background(pause, collector_pids[:1], CUT_SECONDS)
sleep_until(cut_at + option("after", 10.0))
SECOND_FAULTS[SECOND]()
sleep_until(cut_at + CUT_SECONDS)
hosts[0].drop()
say("the cut ends")
sending.join()
record.await_output(150)
time.sleep(15)
if "Dropping data" in (HOME / f"{hosts[0].name}.log").read_text():
    give_up("the Collector has dropped spans")
record.judge_store()
record.conclude()
