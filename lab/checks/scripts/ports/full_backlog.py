#!/usr/bin/env python3
"""Strangers open 3,800 connections at once to a receiver of 64MiB that needs a token, and for 25 s replace each that is closed. The kernel's backlog still has room.

They send nothing. With tls=1 the port takes TLS, and with hello=1 each also sends a whole ClientHello and then stalls.
Twice a second, a trace's error comes on an old connection, and its other span a second later on a new one. Senders time out after 10 s and retry.
Every trace must be whole, unless its sender could not connect or was closed, which the guarantees except. No span may take over 10 s to be accepted (X18).
"""
import select, ssl
from common import *

count, seconds, has_tls = option("connections", 3800), option("seconds", 25), option("tls", 0)
assert allow_many_files() > count + 500
up = Up(free_ports(), "--memory", option("memory", "64MiB"), *token_flags(), *(make_key(SCRATCH / "otlp.crt", SCRATCH / "otlp.key") if has_tls else ()))
context, hello = ssl._create_unverified_context(), ssl.MemoryBIO()
if option("hello", 0):
    try:
        context.wrap_bio(ssl.MemoryBIO(), hello).do_handshake()
    except ssl.SSLWantReadError:
        pass
hello, tries, took = hello.read(), {}, {}


class Client:
    connection = None

    def post(self, body):
        """Says what became of one try."""
        outcome = "not connected"
        try:
            if not self.connection:
                self.connection = http.client.HTTPConnection("localhost", up.port, timeout=10)
                self.connection.sock = socket.create_connection(("127.0.0.1", up.port), 10)
                outcome = "timed out"
                self.connection.sock = context.wrap_socket(self.connection.sock) if has_tls else self.connection.sock
            outcome = "timed out"
            self.connection.request("POST", "/v1/traces", body, {**BEARER, "Content-Type": "application/x-protobuf"})
            reply = self.connection.getresponse()
            reply.read()
            return "accepted" if reply.status == 200 else "refused"
        except (OSError, http.client.HTTPException) as error:
            self.connection.close()
            self.connection = None
            return outcome if isinstance(error, TimeoutError) else "closed"

    def deliver(self, trace, body, delay=0):
        time.sleep(delay)
        began, own = now(), tries.setdefault(trace.hex(), [])
        while (outcome := self.post(body)) != "accepted":
            own.append(outcome), time.sleep(1)
        took[trace.hex()] = max(took.get(trace.hex(), 0), now() - began)


def flood(end):
    poll, held = select.epoll(), {}
    while now() < end:
        for number, _ in poll.poll(0.002 if len(held) >= count else 0):
            held.pop(number).close()
        for _ in range(count - len(held)):
            it = socket.socket()
            it.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            it.setblocking(False)
            it.connect_ex(("127.0.0.1", up.port))
            try:
                hello and it.send(hello)
            except OSError:
                pass  # it is not connected yet, and stays silent
            held[it.fileno()] = it
            poll.register(it, select.EPOLLRDHUP)
    [it.close() for it in held.values()]


old, began, threads = Client(), now(), []
while now() < began + 3 + seconds:
    if len(threads) == 6:
        threads.append(background(flood, began + 3 + seconds))
    trace = new_trace()
    threads.append(background(Client().deliver, trace, request([span(trace, 2, 1, "leaf")]), 1))
    old.deliver(trace, request([span(trace, 1, None, "root", SERVER, True)]))
    time.sleep(0.5)
[it.join(60) for it in threads]
until(lambda: time.sleep(1) or tries.keys() <= up.output()[0].keys(), 120) or verdict(True, "some traces were never output")
traces, marked = up.output()
partial = [id for id in tries if [sorted(it) for it in traces[id]] != [["leaf", "root"]]]
owed = [id for id in partial if not {"closed", "not connected"} & set(tries[id])]
[say(f"{id} is partial. Its slowest request took {took[id]:.1f} s, after {tries[id]}") for id in partial[:10]]
verdict(bool(owed) or max(took.values()) > 10, f"of {len(tries)} traces, {len(owed)} are partial ({len(set(owed) - marked)} unmarked), and {len(partial) - len(owed)} more as the guarantees allow. "
        f"{len(marked & tries.keys())} are marked. The slowest request took {max(took.values()):.1f} s")
