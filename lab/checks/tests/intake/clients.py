"""Senders with addresses of their own, and a healthy service whose waits are measured."""

import http.client
import random

from cluster import names
from harness import SERVER, give_up, new_trace, now, request, say, sleep_until, span, until, verdict


def connect(receiver, source):
    return http.client.HTTPConnection(receiver.ip, 4317, timeout=10, source_address=(source, 0))


def post(connection, body, headers=None):
    """The status of the reply, or 0 if there was none."""
    try:
        connection.request("POST", "/v1/traces", body, {"Content-Type": "application/x-protobuf", **(headers or {})})
        reply = connection.getresponse()
        reply.read()
    except (OSError, http.client.HTTPException):
        connection.close()
        return 0
    return reply.status


def padding(size):
    return {"pad": random.randbytes(size // 2).hex()}


def judge_healthy_service(cluster, connection, seconds, size=0, headers=None, limit=15):
    """Sends a whole failing trace every second. All must be out in time, and unmarked."""
    seen, sent, began = cluster.follow(), {}, now()
    for second in range(seconds):
        trace = new_trace()
        body = request([span(trace, kind=SERVER, error=True, tags=padding(size))], "healthy")
        post(connection, body, headers) == 200 or give_up("a request of the healthy service failed")
        sent[trace.hex()] = now()
        sleep_until(began + second + 1)
    say(cluster.status())
    until(lambda: all(it in seen for it in sent), 30)
    waits = [round(seen.get(it, now()) - at) for it, at in sent.items()]
    marked, absent = len(sent.keys() & names(cluster)[1].keys()), len(sent.keys() - seen.keys())
    verdict(
        max(waits) > limit or marked > 0,
        f"healthy traces waited up to {max(waits)} s: {waits[::6]}; {absent} of {seconds} not out, {marked} marked",
    )
