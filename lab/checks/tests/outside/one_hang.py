"""One request to the bucket that is not hedged gets no answer. `request=` is a pattern for it. Traces must still reach the backend in
time."""

import os

from bucket import Bucket
from harness import SERVER, Sender, Up, give_up, new_trace, now, option, request, say, sleep_until, span, until, verdict
from outside import IS_CONTROL, serve, spans_in

bucket, arrived, sent = Bucket(), {}, {}
serve(6001, lambda _, body: ([arrived.setdefault(it.trace_id, now()) for it in spans_in(body)], (200, {}, b""))[1])
os.environ["OTEL_EXPORTER_OTLP_PROTOCOL"] = "http/protobuf"
up, sender = Up(4317, "--store", "s3://traces/shop", "--span-metrics", "--forward-to", "http://127.0.0.1:6001"), Sender(4317)
up.store, began = "s3://traces/shop", now()
for step in range(90):
    sleep_until(began + step / 2)
    if step == 20 and not IS_CONTROL:
        bucket.hangs = option("request", "POST.*/exports/")
    trace = new_trace()
    assert sender.deliver(request([span(trace, kind=SERVER, error=True)]))
    sent[trace] = now()
until(lambda: len(arrived) == len(sent), 60)
bucket.hangs and give_up("no such request was made")
say(up.problems())
waits = [arrived.get(it, now()) - at for it, at in sent.items()]
verdict(
    max(waits) > 20,
    f"the longest wait for the backend was {max(waits):.1f} s, and {sum(it > 10 for it in waits)} of {len(sent)} traces waited over 10 s",
)
