"""A Kafka record is one well-formed JSON request with a span on each line. One of 100 spans and one of 1,000 (over 64 KiB) must both be
read. In the control each span's line begins with a space."""

import json

from common import CONTROL, HOME, Kafka, etg, output, up
from harness import new_trace, say, verdict

kafka, ids = Kafka(), {count: [new_trace().hex() for _ in range(count)] for count in (100, 1000)}
topic, producer = kafka.topic("spans"), kafka.producer()
for traces in ids.values():
    spans = [" " * CONTROL + json.dumps({"traceId": it, "spanId": "01" * 8, "name": "op", "status": {"code": 2}}) for it in traces]
    text = '{"resourceSpans":[{"scopeSpans":[{"spans":[\n' + ",\n".join(spans) + "\n]}]}]}"
    json.loads(text)
    producer.produce("spans", text.encode())
producer.flush(30), (HOME / "stop").touch()
up("--streams", topic, "--input", "otlp-json", "--stop-file", HOME / "stop").wait(90)
out = output()
missing = {count: sum(it not in out for it in traces) for count, traces in ids.items()}
say(etg("status")[1][:900], etg("verify", "--streams", topic))
verdict(any(missing.values()), f"error traces that are not output, by the size of their request: {missing}")
