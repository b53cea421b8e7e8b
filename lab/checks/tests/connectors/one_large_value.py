"""The backend answers in 20 ms, and refuses a request with an attribute of over 2,000 bytes: "400 attribute value too large". One span
has one.

The other traces must go on. With control=1 the backend says "too long"."""

import time

from common import CONTROL, Backend, etg, export_otlp, logged, up_with_otlp
from harness import SERVER, field, new_trace, now, request, say, span, until, verdict


def judge(handler, spans):
    time.sleep(0.02)
    if any(len(it.value.string_value) > 2000 for span in spans for it in span.attributes):
        return 400, field(2, "attribute value too " + ("long" if CONTROL else "large")), {}


(cluster, sender), backend, sent = up_with_otlp("--reach-time", "1s"), Backend(judge), {}
export_otlp(backend.url)


def trace(id, **tags):
    return [span(id, 1, kind=SERVER, error=True, tags=tags), *(span(id, n, 1, tags={"a": "b" * 200}) for n in range(2, 11))]


began = now()
for turn in range(600):
    ids = [new_trace() for _ in range(10)]
    spans = [it for id in ids for it in trace(id)] + (trace(new_trace(), statement="x" * 2100) if turn == 50 else [])
    sender.deliver(request(spans)) and sent.update({it.hex(): now() for it in ids})
    time.sleep(max(0, began + turn / 10 - now()))
until(lambda: time.sleep(1) or sent.keys() <= backend.ids(), 30)
missing = len(sent.keys() - backend.ids())
say(logged("exporter", ["at most"], 1))
say("status:", [it for it in etg("status")[1].split("\n") if "otlp-" in it])
verdict(
    missing > 0, f"{missing} of {len(sent)} good traces have not reached the backend 30 s after the last, in {backend.requests} requests"
)
