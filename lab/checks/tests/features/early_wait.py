"""Measures `--early` while every trace waits 120 s for the senders of a receiver that has stopped, and a fifth of the traces fail.

Four probes a second, each a failing trace of one span, are timed from their acknowledgement to the backend and to `etg cat`.
rate=      spans a second, which all go to the other receiver
memory=    that of each of the two assemblers
"""

import http.server
import os
import random
import re
import signal
import subprocess
import time
from collections import Counter

from connectors.common import STORE, export_otlp, logged, nodes, start, stop, up
from harness import ETG, Sender, background, free_port, give_up, listens, now, option, request, say, sleep_until, span, until, verdict

PREFIX, CALM_SECONDS, SECONDS, SLICE = random.randbytes(8), 20, 170, 10
sent_at, arrived_at, printed_at, copies = dict[str, float](), dict[str, float](), dict[str, float](), Counter[str]()


class Backend(http.server.BaseHTTPRequestHandler):
    """Looks only for the probes' IDs, since decoding every span would be too slow."""

    protocol_version = "HTTP/1.1"

    def do_POST(self) -> None:
        for found in re.findall(re.escape(PREFIX) + b".{8}", self.rfile.read(int(self.headers["Content-Length"])), re.DOTALL):
            arrived_at.setdefault(found.hex(), now())
            copies[found.hex()] += 1
        self.wfile.write(b"HTTP/1.1 200 OK\r\nContent-Type: application/x-protobuf\r\nContent-Length: 0\r\n\r\n")


def probe(sender: Sender) -> None:
    while time.sleep(0.25) or now() < began + SECONDS:
        trace = PREFIX + random.randbytes(8)
        if sender.deliver(request([span(trace, error=True)], "probe")):
            sent_at[trace.hex()] = now()


def follow() -> None:
    cat = start(ETG, "cat", "--follow", "--format", "lines", "--service", "probe", "--store", STORE, stdout=subprocess.PIPE, text=True)
    for line in cat.stdout:
        printed_at.setdefault(line[:32], now())


ports, backend = [free_port(), free_port()], http.server.ThreadingHTTPServer(("127.0.0.1", 0), Backend)
background(backend.serve_forever)
listening = [word for it in ports for word in ("--listen-otlp", f"127.0.0.1:{it}")]
up(*listening, "--collectors", 2, "--assemblers", 2, "--assembler-memory", option("memory", "512MB"), "--sender-retry", "120s")
until(lambda: all(map(listens, ports)), 60) or give_up("no receivers")
export_otlp(f"http://127.0.0.1:{backend.server_port}", "--early")
background(follow)
began, flags = now(), ["--live", "--streams=32", "--failing=0.2", f"--seconds={SECONDS}", f"--rate={option('rate', 10_000)}"]
load, probing = start(ETG, "generate", f"http://127.0.0.1:{ports[0]}", *flags, log="load"), background(probe, Sender(ports[0]))
other = Sender(ports[1])
while time.sleep(0.2) or now() < began + CALM_SECONDS:
    other.post(request([span(random.randbytes(16))]))
os.kill([it["pid"] for it in nodes() if it["role"] == "receiver"][1], signal.SIGSTOP)
sleep_until(began + SECONDS)
probing.join()
has_kept_up = until(lambda: load.poll() == 0, 60)
say(logged("load", words=[""]).strip(), f"The load average is {os.getloadavg()[0]:.0f}.", logged())
stop(load)
until(lambda: sent_at.keys() <= arrived_at.keys() & printed_at.keys(), 150)
waits = {it: (arrived_at.get(it, now()) - at, printed_at.get(it, now()) - at) for it, at in sent_at.items()}
for second in range(0, SECONDS, SLICE):
    some = [waits[it] for it, at in sent_at.items() if 0 <= at - began - second < SLICE] or [(0, 0)]
    at_backend, in_cat = map(max, zip(*some, strict=True))
    say(f"from {second - CALM_SECONDS:4} s: {at_backend:5.1f} s at the backend, {in_cat:5.1f} s in etg cat")
has_kept_up or give_up("the load has not kept its rate")
max(it[1] for it in waits.values()) > 110 or give_up("no trace has waited for the senders")
longest, wrong = max(it[0] for it in waits.values()), sum(copies[it] not in (1, 2) for it in sent_at)
verdict(longest > 10 or wrong > 0, f"probes took up to {longest:.1f} s to the backend, and {wrong} never came or came thrice")
