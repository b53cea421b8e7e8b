"""A file's writer dies within a line, and the operator ends the stream. It is opened again for a new writer, which
begins with a whole line of its own. That line's error must be output.

form=json   the old writer's request breaks off after a colon
form=lines  the old writer's line breaks off within its trace ID, which has 16 digits
With control=1 it breaks off a few bytes further on.
"""

import json
import time

from common import CONTROL, STREAMS, end_files, files, line, logged, output, up
from harness import give_up, new_trace, option, until, verdict

IS_JSON = option("form", "json") == "json"


def failing():
    id = new_trace().hex()[: 32 if IS_JSON else 16]
    span = {"traceId": id, "spanId": "01" * 8, "name": "op", "startTimeUnixNano": time.time_ns(), "status": {"code": 2}}
    request = json.dumps({"resourceSpans": [{"scopeSpans": [{"spans": [span]}]}]}, separators=(",", ":"))
    return id, request.encode() + b"\n" if IS_JSON else line(id, error=True)


stream, other = files(2)
form = "otlp-json" if IS_JSON else "lines"
cluster = up("--streams", STREAMS, "--follow", "--input", form, "--reach-time", "1s")
(first, whole), (_, torn), (second, own) = failing(), failing(), failing()
cut = torn.index(b'"name":') + 7 if IS_JSON else 14
stream.write(whole + torn[: cut + 3 * CONTROL])
(STREAMS / "s0.log.done").touch()
until(lambda: first in output(), 30) or give_up("no output", logged())
time.sleep(3)
(STREAMS / "s0.log.done").unlink()
stream.write(own)
until(lambda: second in output(), 12)
end_files()
cluster.wait(60)
traces = output()
made_up = set(traces) - {first, second}
verdict(second not in traces, f"the new writer's trace is output: {second in traces}; made-up traces: {made_up or 0}")
