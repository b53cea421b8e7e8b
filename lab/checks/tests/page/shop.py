"""A shop's traffic, sent live or written as a history. `traffic(second, start)` gives the requests of one second, whose time is `start`."""

import time

from harness import CLIENT, SERVER, Sender, give_up, new_trace, now, request, sleep_until, span
from query.common import Page, finished_store


def order(start, service="pay", error=False, tags=None, entry_tags=None, trace=None):
    """A request to `web`, which calls `service`. That has the `tags` and the error."""
    trace = trace or new_trace()
    entry = span(trace, 1, None, "POST /order", SERVER, bool(error), entry_tags or {}, start, 0.03)
    call = span(trace, 2, 1, "call", CLIENT, bool(error), {}, start + 0.005, 0.02)
    return request([entry, call], "web") + request([span(trace, 3, 2, "handle", SERVER, error, tags or {}, start + 0.01)], service)


def orders(count, start, *words, **more):
    """So many, spread over one second."""
    return [order(start + it / count, *words, **more) for it in range(count)]


def visit(start, **seconds):
    """A healthy request that spends so many seconds in each service in turn."""
    trace, body, at = new_trace(), b"", start
    for service, own in seconds.items():
        body += request([span(trace, None, 1, "handle", SERVER, start=at, seconds=own)], service)
        at += own
    return body + request([span(trace, 1, None, "GET /", SERVER, start=start, seconds=at - start)], "web")


def history(seconds, traffic, *flags):
    """The page of a finished store whose traffic began at a full minute, and ended within the last."""
    first = (int(time.time()) - seconds) // 60 * 60
    return Page(finished_store((it for second in range(seconds) for it in traffic(second, first + second)), *flags))


def send_live(up, seconds, traffic):
    sender, began = Sender(up.port), now()
    while (second := int(now() - began)) < seconds:
        sender.deliver(b"".join(traffic(second, time.time() - 1))) or give_up("a request was refused")
        sleep_until(began + second + 1)


def group_of(page, service):
    return next(it for it in page.get("/api/etg/groups")[1]["groups"] if it["service"] == service)
