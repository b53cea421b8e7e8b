#!/usr/bin/env python3
"""Strangers keep repeating a TLS handshake, while a sender with the token uploads gRPC requests of megabytes (bug 230).

Each trace's error comes in a small request. Its other span is due 0.4 s before the reach ends, less what its upload took without the strangers.
Every trace must be whole, and no request may take over 10 s (X18).

strangers=40  How many handshakes are under way at once.
pauses=0      If not 0, the large sender's bytes stand still for that many seconds after each 256 kB.
"""
import grpc, multiprocessing, select, ssl
from common import *

strangers, pauses, size, REACH = option("strangers", 40), option("pauses", 0.0), option("kilobytes", 3000) * 1000, 6
up = Up(free_ports(), *token_flags(), *make_key(SCRATCH / "otlp.crt", SCRATCH / "otlp.key"))
hello, proxy, took = ssl.MemoryBIO(), socket.create_server(("127.0.0.1", 0)), {}
try:
    ssl._create_unverified_context().wrap_bio(ssl.MemoryBIO(), hello).do_handshake()
except ssl.SSLWantReadError:
    hello = hello.read()


def flood(is_on):
    """Each connection is replaced as soon as the receiver has signed its answer."""
    poll, held = select.epoll(), {}
    while is_on.wait():
        for number, _ in poll.poll(0.01):
            held.pop(number).close()
        for _ in range(strangers - len(held)):
            it = socket.create_connection(("127.0.0.1", up.port))
            it.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            it.send(hello)
            held[it.fileno()] = it
            poll.register(it, select.EPOLLIN)


def relay(source, target, pause):
    passed = 0
    try:
        while data := source.recv(65536):
            target.sendall(data)
            if (passed := passed + len(data)) >= 256_000:
                passed = time.sleep(pause) or 0
    except OSError:
        pass
    target.close()


def serve():
    while True:
        ends = proxy.accept()[0], socket.create_connection(("127.0.0.1", up.port))
        [it.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1) for it in ends]
        background(relay, *ends, pauses), background(relay, *ends[::-1], 0)


def sender(port):
    channel = grpc.secure_channel(f"localhost:{port}", grpc.ssl_channel_credentials((SCRATCH / "otlp.crt").read_bytes()))
    export = channel.unary_unary("/opentelemetry.proto.collector.trace.v1.TraceService/Export")

    def deliver(spans):
        """Gives how long that took, with retries."""
        body, began = request(spans), now()
        while now() < began + 120:
            try:
                export(body, 10, [("authorization", "Bearer " + TOKEN)])
                return now() - began
            except grpc.RpcError:
                time.sleep(1)
        verdict(True, "a request was not accepted, even after the flood")
    return deliver


is_on = multiprocessing.Event()
multiprocessing.Process(target=flood, args=(is_on,), daemon=True).start()
background(serve)
small, large = sender(up.port), sender(proxy.getsockname()[1] if pauses else up.port)
ballast = [span(new_trace(), tags={"text": random.randbytes(500).hex()}) for _ in range(size // 1100)]
small([span(new_trace())]), large(ballast)
usual = max(large(ballast) for _ in range(3))
usual < REACH - 1 or give_up(f"an upload takes {usual:.1f} s without strangers")
is_on.set()
end = now() + option("seconds", 60)
threading.Timer(end - now(), is_on.clear).start()
while now() < end:
    small([span(trace := new_trace(), 1, None, "root", SERVER, True)])
    time.sleep(REACH - 0.4 - usual)
    took[trace.hex()] = large(ballast + [span(trace, 2, 1, "leaf")])
until(lambda: time.sleep(1) or took.keys() <= up.output()[0].keys(), 150) or verdict(True, "some traces were never output")
traces, marked = up.output()
partial = {id for id in took if [sorted(it) for it in traces[id]] != [["leaf", "root"]]}
[say(f"{id} took {it:.2f} s", "PARTIAL" * (id in partial), "marked" * (id in marked)) for id, it in took.items()]
verdict(bool(partial) or max(took.values()) > 10, f"of {len(took)} traces, {len(partial)} are partial ({len(partial - marked)} unmarked), and {len(marked & took.keys())} are marked. "
        f"An upload took up to {max(took.values()):.1f} s, and {usual:.1f} s without strangers")
