"""A Kafka record has three well-formed JSON requests: one on one line, and then two indented ones. The control has the short one last."""

import json

from common import CONTROL, HOME, Kafka, etg, output, up
from harness import new_trace, say, verdict

kafka, ids = Kafka(), [new_trace().hex() for _ in range(3)]
topic, producer = kafka.topic("spans"), kafka.producer()
spans = [{"traceId": it, "spanId": "01" * 8, "name": "op", "status": {"code": 2}} for it in ids]
texts = [json.dumps({"resourceSpans": [{"scopeSpans": [{"spans": [it]}]}]}, indent=2 if n else None) for n, it in enumerate(spans)]
producer.produce("spans", "\n".join(texts[::-1] if CONTROL else texts).encode())
producer.flush(30), (HOME / "stop").touch()
up("--streams", topic, "--input", "otlp-json", "--stop-file", HOME / "stop").wait(90)
missing = set(ids) - set(output())
say(etg("status")[1][:900], etg("verify", "--streams", topic))
verdict(bool(missing), f"{len(missing)} of 3 error traces are not output")
