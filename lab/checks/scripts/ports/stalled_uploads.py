#!/usr/bin/env python3
"""For 20 s, a stranger opens up to 6,000 connections to a receiver without a token, and stalls an upload on each (bug 49). Another sender's requests of 50 kB on new connections must be taken."""
from common import *

allow_many_files()
up, kept, statuses, deadline = Up(free_ports()), [], [], now() + 20


def stall():
    while now() < deadline:
        try:
            kept.append(connection := socket.create_connection(("127.0.0.1", up.port), timeout=2))
            connection.sendall(b"POST /v1/traces HTTP/1.1\r\nHost: a\r\nContent-Type: application/json\r\nContent-Length: 9000000\r\n\r\n" + bytes(400_000))
        except OSError:
            time.sleep(0.001)
        if len(kept) > 6000:
            kept.pop(0).close()


[background(stall) for _ in range(2)]
while now() < deadline:
    statuses.append(Sender(up.port).post(request([span(new_trace(), tags={"text": "x" * 50_000})])))
    time.sleep(0.2)
failed, peak = len(statuses) - statuses.count(200), up.usage()["receiver"][1]
verdict(failed > 0 or peak > 512, f"{failed} of {len(statuses)} requests failed, and the receiver peaked at {peak} MB")
