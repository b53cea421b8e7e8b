"""D5. One span whose end lies an hour ahead keeps a receiver from seeing its sender's queue, for as long as the overload lasts.

The sender is a Collector over HTTP/1 on a slow link: ten large requests in flight, each of which takes 1 s. It is offered twice that.
`control=1` leaves that one span out.
"""

import queue
import random
import socket
import time

from harness import SERVER, Sender, Up, background, give_up, new_trace, now, option, request, sleep_until, span, until, verdict

up = Up(4730)
waiting, sent, delays = queue.Queue(), [], []
PADDING = random.randbytes(option("bytes", 300_000) // 2).hex()


def upload(body):
    with socket.create_connection(("127.0.0.1", up.port), timeout=10) as link:
        link.sendall(
            (
                "POST /v1/traces HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Type: application/x-protobuf\r\nContent-Length: "
                f"{len(body)}\r\n\r\n"
            ).encode()
        )
        for at in range(0, len(body), len(body) // 20 + 1):
            time.sleep(0.05)
            link.sendall(body[at : at + len(body) // 20 + 1])
        if b" 200 " not in link.recv(4096).split(b"\r\n")[0]:
            give_up("a request was refused")


def consume():
    while True:
        due, body = waiting.get()
        upload(body)
        delays.append(now() - due)


for _ in range(10):
    background(consume)
front, began = Sender(up.port), now()
for number in range(20 * 25):
    sleep_until(began + number / 20)
    sent.append(trace := new_trace())
    if not front.deliver(request([span(trace, 1, name="front", kind=SERVER, error=True)], "front")):
        give_up("a request was refused")
    spans = [span(trace, 2, 1, "queued"), span(new_trace(), tags={"text": PADDING})]
    if number == 20 and not option("control", 0):
        spans.append(span(new_trace(), start=time.time() + 3600))
    waiting.put((now(), request(spans, "behind-the-collector")))

until(lambda: len(delays) == len(sent), 60)
until(lambda: len(up.output()[0]) == len(sent), 60)
traces, marked = up.output()
if len(traces) != len(sent) or len(delays) != len(sent):
    give_up(f"{len(traces)} of {len(sent)} traces are out", up.problems())
partial = [id for id, outputs in traces.items() if "queued" not in outputs[0]]
verdict(
    bool(partial),
    f"{len(partial)} of {len(sent)} traces are partial, {sum(id not in marked for id in partial)} of them unmarked. "
    f"The slowest request took {max(delays):.1f} s",
)
