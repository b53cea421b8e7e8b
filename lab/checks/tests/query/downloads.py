"""Two downloads whose clients stop reading keep every other download waiting."""

import random
import socket
import time

from common import CONTROL, Page, finished_store
from harness import new_trace, now, option, request, span, verdict

large, small = new_trace(), new_trace()


def spans():
    return [span(large, parent=1, tags={"statement": random.randbytes(400).hex()}) for _ in range(1000)]


page = Page(finished_store([request([span(large, id=1, error=True), span(small, error=True)]), *(request(spans()) for _ in range(40))]))
paused = [socket.create_connection(("127.0.0.1", page.port)) for _ in range(1 if CONTROL else 2)]
for it in paused:
    it.sendall(f"GET /api/etg/traces/{large.hex()}/download HTTP/1.1\r\nHost: localhost\r\n\r\n".encode())
time.sleep(3)
began = now()
status, _ = page.get(f"/api/etg/traces/{small.hex()}/download", timeout=option("patience", 90))
verdict(
    status != 200,
    f"beside {len(paused)} paused downloads, that of a trace of one span gets {status or 'no body'} after {now() - began:.0f} s",
)
