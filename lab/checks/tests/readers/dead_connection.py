"""An exporter over HTTPS stays with a connection that has died in silence, although new connections work.

The backend is a real Collector with TLS. With how=pause there are two behind a balancer of connections, and the one
in use is paused and taken out. With how=drop there is one, and a firewall forgets the open connection. The control has
the same fault without TLS. Options: protocol, seconds.
"""

import signal
import socket
import subprocess
import time

from common import CONTROL, STORE, Backend, certificates, collector, logged, start, stop, up
from harness import ETG, Sender, background, give_up, new_trace, now, option, request, say, span, until, verdict

protocol, how, seconds = option("protocol", "http"), option("how", "pause"), option("seconds", 90)
certificates()
backend, ports = Backend(), [5001, 5002]
tls = {} if CONTROL else {"tls": {"cert_file": "tls.pem", "key_file": "tls.key"}}
onward = {"otlp_http": {"endpoint": backend.url, "compression": "none"}}
replicas = [collector({protocol: {"endpoint": f"127.0.0.1:{it}", **tls}}, onward) for it in ports]


def copy(source, sink):
    try:
        while data := source.recv(65536):
            sink.sendall(data)
        sink.shutdown(socket.SHUT_WR)
    except OSError:
        pass


def balance(listener):
    while True:
        client, server = listener.accept()[0], socket.create_connection(("127.0.0.1", ports[0]))
        background(copy, client, server)
        background(copy, server, client)


def fail(count):
    ids = [new_trace() for _ in range(count)]
    Sender(4317).deliver(request([span(it, error=True) for it in ids])) or give_up("not acknowledged")
    return {it.hex() for it in ids}


background(balance, socket.create_server(("127.0.0.1", 5000)))
up("--reach-time", "1s")
url = f"{'http' if CONTROL else 'https'}://127.0.0.1:{5000 if how == 'pause' else 5001}"
command = [
    ETG,
    "export",
    "otlp",
    "--store",
    STORE,
    "--protocol",
    protocol,
    "--to",
    url,
    "--ca",
    "ca.pem",
    "--timeout",
    option("timeout", "5s"),
]
exporter, before = start(*command, log="exporter"), fail(5)
until(lambda: before <= backend.ids(), 60) or give_up("nothing was exported:", logged("exporter"))
time.sleep(2)
if how == "pause":
    ports.pop(0)
    replicas[0].send_signal(signal.SIGSTOP)
else:
    listing = subprocess.check_output(["ss", "-Htn", "state", "established", "dport", "5001"], text=True)
    rules = "".join(f"tcp sport {it.split()[2].split(':')[1]} drop; " for it in listing.splitlines())
    table = f"table inet firewall {{ chain input {{ type filter hook input priority 0; {rules} }}; }}\n"
    subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)
began, after = now(), set()
for _ in range(10):
    after |= fail(2)
    time.sleep(1)
if until(lambda: after <= backend.ids(), seconds - 10):
    verdict(False, f"all {len(after)} traces were exported {now() - began:.0f} s after the fault")
missing = len(after - backend.ids())
say(logged("exporter"))
stop(exporter)
start(*command, log="exporter")
restarted = now()
until(lambda: after <= backend.ids(), 60) or give_up("the backend is not healthy")
verdict(True, f"{missing} of {len(after)} traces were not exported in {seconds} s; a new exporter sent them in {now() - restarted:.1f} s")
