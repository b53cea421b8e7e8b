"""A Collector's `kafka` receiver reads what `etg export kafka` writes. The exporter is killed in a transaction, but not in the control.
With demand=committed, only a consumer of committed records must get each trace once."""

import collections
import random
import signal
import time

import yaml
from broker import BROKER, create_topic
from confluent_kafka import Consumer, TopicPartition
from harness import ETG, SCRATCH, SERVER, Sender, Up, background, give_up, new_trace, option, request, span, until, verdict
from outside import IS_CONTROL, backend, program, start

create_topic("errors", 1)
spans = backend(6000)
receiver = {"brokers": [BROKER], "traces": {"topics": ["errors"]}, "initial_offset": "earliest"}
config = SCRATCH / "otelcol.yaml"
config.write_text(
    yaml.safe_dump(
        {
            "receivers": {"kafka": receiver},
            "processors": {"batch": {}},
            "exporters": {"otlp_http": {"endpoint": "http://127.0.0.1:6000", "compression": "none"}},
            "service": {
                "telemetry": {"metrics": {"level": "none"}},
                "pipelines": {"traces": {"receivers": ["kafka"], "processors": ["batch"], "exporters": ["otlp_http"]}},
            },
        }
    )
)
start("collector", program("sampling-otelcol"), "--config", config)
up, sent = Up(4317), []


def export():
    return start("export", ETG, "export", "kafka", "--store", up.store, "--to", f"kafka://{BROKER}/errors")


consumers = [
    Consumer({"bootstrap.servers": BROKER, "group.id": "judge", "isolation.level": it}) for it in ("read_uncommitted", "read_committed")
]


def ends():
    return [it.get_watermark_offsets(TopicPartition("errors", 0), 10)[1] for it in consumers]


def send():
    sender = Sender(4317)
    for _ in range(200):
        traces = [new_trace() for _ in range(20)]
        assert sender.deliver(request([span(it, kind=SERVER, error=True) for it in traces]))
        sent.extend(traces)
        time.sleep(0.1)


exporter, sending, kills = export(), background(send), 0
while not IS_CONTROL and not kills and len(spans) < 4000:
    time.sleep(random.uniform(0.005, 0.02))
    exporter.send_signal(signal.SIGSTOP)

    def is_open():
        return (lambda written, committed: written > committed)(*ends())

    if is_open() and (time.sleep(0.5) or is_open()):
        exporter.kill()
        exporter, kills = export(), 1
    else:
        exporter.send_signal(signal.SIGCONT)
IS_CONTROL or kills or give_up("no open transaction was met")
sending.join()
until(lambda: len({it.trace_id for it in spans}) == len(sent), 90) or give_up("not all traces came")
time.sleep(5)
consumers[1].assign([TopicPartition("errors", 0, 0)])
committed = len(consumers[1].consume(10 * len(sent), 5))
doubled = sum(count > 1 for count in collections.Counter(it.trace_id for it in spans).values())
is_wrong = committed != len(sent) if option("demand", "once") == "committed" else doubled
verdict(is_wrong, f"{len(sent)} traces were sent and {committed} records committed, and the Collector passed {doubled} traces on twice")
