"""A Kafka record has 20 lines of OTLP JSON, each with a failing trace. The second is cut short outside a string.

The other 19 lines are valid, and their traces must be output. With control=1 it is cut within a string.
"""

import json
import time

from common import CONTROL, Kafka, logged, output, up
from harness import give_up, new_trace, verdict


def failing(id):
    span = {"traceId": id, "spanId": "01" * 8, "name": "op", "startTimeUnixNano": time.time_ns(), "status": {"code": 2}}
    return json.dumps({"resourceSpans": [{"scopeSpans": [{"spans": [span]}]}]}, separators=(",", ":"))


kafka = Kafka()
topic, producer, ids = kafka.topic("spans", 1), kafka.producer(), [new_trace().hex() for _ in range(19)]
lines, torn = [failing(id) for id in ids], failing(new_trace().hex())
lines.insert(1, torn[: torn.index('"name"') + 2 * CONTROL])
producer.produce("spans", "\n".join(lines) + "\n")
producer.flush(60) == 0 or give_up("Kafka takes no records")
up("--streams", topic, "--input", "otlp-json", "--stop-at-end").wait(120) == 0 or give_up(logged())
lost = set(ids) - set(output())
verdict(bool(lost), f"{len(lost)} of {len(ids)} valid lines' error traces are not output")
