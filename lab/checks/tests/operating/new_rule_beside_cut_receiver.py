"""A receiver masks an attribute, and reaches its log, a folder, but not the store, a bucket. `etg reconfigure` adds an error rule on
that attribute. The rule must apply to spans that are sent after the command has returned.

With `control=1` the receiver keeps its way to the store.
"""

import os
import socket
import threading
import time

from checker import Process, run, show, start_bucket
from harness import ETG, SERVER, Sender, background, give_up, new_trace, option, request, span, until, verdict

STORE, is_open = ["--store", "s3://bkt/errors"], threading.Event()


def pass_on(source, target):
    while data := source.recv(65536):
        is_open.wait()
        target.sendall(data)
    target.shutdown(socket.SHUT_WR)


def relay(listener, port):
    while True:
        near, far = listener.accept()[0], socket.create_connection(("127.0.0.1", port))
        background(pass_on, near, far)
        background(pass_on, far, near)


def output():
    return run(ETG, "cat", *STORE, "--format", "lines")[1]


start_bucket()
is_open.set()
background(relay, socket.create_server(("127.0.0.1", 9555)), int(os.environ["AWS_ENDPOINT"].rpartition(":")[2]))
LOG = ["--streams", "log"]
show(ETG, "init", *STORE, *LOG, "--request-log", "--reach-time", "1s")
Process(ETG, "receiver", *STORE, *LOG, "--redact", "outcome", env={"AWS_ENDPOINT": "http://127.0.0.1:9555"})
Process(ETG, "collector", *STORE, *LOG)
NODES = ["--collectors", "127.0.0.1:7400", "--assemblers", "127.0.0.1:7401"]
Process(ETG, "assembler", *STORE, *LOG, "--listen", "127.0.0.1:7401", *NODES)
sender, traces, last = Sender(4317), [new_trace() for _ in range(10)], new_trace()
sender.deliver(request([span(new_trace())]))
option("control", 0) or is_open.clear()
show(ETG, "reconfigure", *STORE, "--error-rule", "outcome=declined")
threading.Timer(5, is_open.set).start()
sender.deliver(request([span(it, kind=SERVER, tags={"outcome": "declined"}) for it in traces]))
time.sleep(8)
sender.deliver(request([span(last, kind=SERVER, error=True)]))
until(lambda: time.sleep(1) or last.hex() in output(), 60) or give_up("no output")
missing = sum(it.hex() not in output() for it in traces)
verdict(missing > 0, f"{missing} of {len(traces)} traces that match the new rule are missing")
