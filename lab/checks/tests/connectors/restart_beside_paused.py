"""A Kafka broker that has no replica of the topic, but is a producer's transaction coordinator, is paused for 55 s.

That producer writes each trace's child, and another its failing root. The only collector is killed 20 s into the
pause, and `etg up` restarts it. All traces must be whole. With control=1 the collector is not killed.
"""

import os
import queue
import signal
import socket
import struct
import time

from common import CONTROL, HOME, Kafka, etg, line, logged, nodes, output, up
from confluent_kafka.admin import NewTopic
from harness import background, give_up, new_trace, until, verdict

kafka = Kafka(3)
roots, children = kafka.producer(), kafka.producer(transactional_id="payments")
children.init_transactions(90)
with socket.create_connection(("127.0.0.1", kafka.ports[1])) as it:  # FindCoordinator, version 1
    body = struct.pack(">hhih", 10, 1, 1, -1) + struct.pack(">h", 8) + b"payments\x01"
    it.sendall(struct.pack(">i", len(body)) + body)
    reply = it.recv(struct.unpack(">i", it.recv(4, socket.MSG_WAITALL))[0], socket.MSG_WAITALL)
victim = next(id for id, port in kafka.ports.items() if port == struct.unpack(">i", reply[-4:])[0])
others = [it for it in kafka.ports if it != victim]
kafka.admin.create_topics([NewTopic("spans", 2, replica_assignment=[others, others[::-1]])])["spans"].result(60)
time.sleep(2)
cluster = up("--streams", f"kafka://{kafka.address}/spans", "--input", "lines", "--stop-file", HOME / "stop")
ids, due, is_on, pause_wanted = [], queue.Queue(), True, False


def write_roots():
    while is_on:
        ids.append(new_trace().hex())
        roots.produce("spans", line(ids[-1], id=1, error=True), partition=0)
        due.put(ids[-1])
        time.sleep(0.1)


def write_children():
    global pause_wanted
    while is_on or not due.empty():
        time.sleep(0.5)
        if pause_wanted:  # Between two transactions, so that no open one holds the output up.
            os.kill(kafka.processes[victim].pid, signal.SIGSTOP)
            pause_wanted = False
        children.begin_transaction()
        for _ in range(due.qsize()):
            children.produce("spans", line(due.get(), id=2), partition=1)
        children.commit_transaction(120)


threads = [background(write_roots), background(write_children)]
until(lambda: time.sleep(1) or output(), 90) or give_up("no output")
pause_wanted = True
time.sleep(20)
CONTROL or os.kill(next(it["pid"] for it in nodes() if it["role"] == "collector"), signal.SIGKILL)
time.sleep(35)
os.kill(kafka.processes[victim].pid, signal.SIGCONT)
time.sleep(8)
is_on = False
for thread in threads:
    thread.join(130)
roots.flush(90)
len(kafka.consume("spans")) == 2 * len(ids) or give_up("the topic lacks spans")
(HOME / "stop").touch()
cluster.wait(120) == 0 or give_up(logged())
traces, marks = output(), etg("cat", "--format", "lines")[2]
short = [id for id in ids if traces.get(id) != [["1", "2"]]]
unmarked = sum(it not in marks for it in short)
verdict(bool(short), f"{len(short)} of {len(ids)} traces are cut short, {unmarked} unmarked")
