"""Kafka records of one indented JSON request each: after a byte-order mark, and with the first key on the brace's line. The control has
both on one line."""

import json

from common import CONTROL, HOME, Kafka, etg, output, up
from harness import new_trace, say, verdict

kafka, ids = Kafka(), {it: new_trace().hex() for it in ("plain", "byte-order mark", "key on the first line")}
topic, producer = kafka.topic("spans"), kafka.producer()
for form, id in ids.items():
    text = json.dumps(
        {"resourceSpans": [{"scopeSpans": [{"spans": [{"traceId": id, "spanId": "01" * 8, "name": "op", "status": {"code": 2}}]}]}]},
        indent=None if CONTROL else 2,
    )
    producer.produce(
        "spans", {"plain": text, "byte-order mark": "\ufeff" + text, "key on the first line": text.replace("{\n  ", "{", 1)}[form].encode()
    )
producer.flush(30), (HOME / "stop").touch()
up("--streams", topic, "--input", "otlp-json", "--stop-file", HOME / "stop").wait(90)
missing = [form for form, id in ids.items() if id not in output()]
say(etg("status")[1][:600])
verdict(bool(missing), f"error traces that are not output: {missing}")
