"""A broker fails while one service's producer writes each trace's root, and another's a healthy child 1 s later. Both have librdkafka's
defaults and acks=all.
which=coordinator: the child's producer is transactional, and the broker that fails is its coordinator, which has no replica of the
topic.
which=other: the child's producer also writes to another topic, and the broker is a follower of that one alone.
which=leader: the broker leads the children's partition. how=pause (for `seconds`) or kill."""

import collections
import os
import signal
import socket
import struct
import threading
import time

from common import CONTROL, HOME, Kafka, etg, line, logged, output, up
from confluent_kafka.admin import NewTopic
from harness import background, give_up, new_trace, now, option, request, say, span, until, verdict

which, how, form, seconds = option("which", "coordinator"), option("how", "kill"), option("input", "otlp-proto"), option("seconds", 70)
kafka = Kafka(3)
roots, children = kafka.producer(), kafka.producer(**({"transactional_id": "payments"} if which == "coordinator" else {}))
victim = 1
if which == "coordinator":
    children.init_transactions(90)
    with socket.create_connection(("127.0.0.1", kafka.ports[1])) as it:  # FindCoordinator, version 1
        body = struct.pack(">hhih", 10, 1, 1, -1) + struct.pack(">h", 8) + b"payments\x01"
        it.sendall(struct.pack(">i", len(body)) + body)
        reply = it.recv(struct.unpack(">i", it.recv(4, socket.MSG_WAITALL))[0], socket.MSG_WAITALL)
    victim = next(id for id, port in kafka.ports.items() if port == struct.unpack(">i", reply[-4:])[0])
others = [it for it in kafka.ports if it != victim]
replicas = [others, others[::-1]] if which != "leader" else [others + [victim], [victim] + others]
kafka.admin.create_topics([NewTopic("spans", 2, replica_assignment=replicas)])["spans"].result(60)
kafka.admin.create_topics([NewTopic("logs", 1, replica_assignment=[others[::-1] + [victim]])])["logs"].result(60)
time.sleep(2)
cluster = up("--streams", f"kafka://{kafka.address}/spans", "--input", form, "--stop-file", HOME / "stop")


def encode(id, n):
    return line(id.hex(), id=n, error=n == 1) if form == "lines" else request([span(id, n, 1 if n > 1 else None, error=n == 1)])


queue, acknowledged, is_on = collections.deque(), collections.defaultdict(dict), True


def write(producer, id, n):
    producer.produce(
        "spans",
        encode(id, n),
        partition=n - 1,
        on_delivery=lambda error, _: give_up(error) if error else acknowledged[id.hex()].setdefault(n, now()),
    )


def write_roots():
    while is_on:
        write(roots, id := new_trace(), 1), queue.append((now() + 1, id)), time.sleep(0.1), roots.poll(0)


def write_children():
    while is_on or queue:
        time.sleep(0.5), children.poll(0)
        if queue and queue[0][0] <= now():
            with turn:
                which == "coordinator" and children.begin_transaction()
                while queue and queue[0][0] <= now():
                    write(children, queue.popleft()[1], 2)
                which == "other" and children.produce("logs", b"a log line")
                which == "coordinator" and children.commit_transaction(120)


turn = threading.Lock()
threads = [background(write_roots), background(write_children)]
until(lambda: time.sleep(1) or output(), 90) or give_up("no output")
time.sleep(3)
if not CONTROL:
    with turn:  # between two transactions, as it is for nine tenths of the time
        time.sleep(0.2)
        say(how, "broker", victim)
        os.kill(kafka.processes[victim].pid, signal.SIGKILL if how == "kill" else signal.SIGSTOP)
for _ in range(seconds // 5):
    time.sleep(5), say(etg("status")[1].split("\n")[0][:150])
how == "pause" and os.kill(kafka.processes[victim].pid, signal.SIGCONT)
time.sleep(5)
is_on = False
[it.join(130) for it in threads], roots.flush(90), children.flush(90)
time.sleep(3), (HOME / "stop").touch()
until(lambda: cluster.poll() is not None, 120)
cluster.poll() == 0 or give_up("etg up:", cluster.poll(), logged())
traces, marks, late = output(), etg("cat", "--format", "lines")[2], output("--late")
whole = [id for id, it in acknowledged.items() if len(it) == 2]
short = [id for id in whole if len(traces.get(id, [[]])[0]) < 2]
say(
    "longest time between a trace's acknowledgements:",
    round(max(acknowledged[id][2] - acknowledged[id][1] for id in whole), 1),
    logged(count=3),
)
verdict(
    bool(short),
    f"{len(short)} of {len(whole)} traces are cut short, {sum(id not in marks for id in short)} without a mark; "
    f"{sum(id not in late for id in short)} acknowledged spans are in no output",
)
