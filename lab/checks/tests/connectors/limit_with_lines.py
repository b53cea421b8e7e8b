"""--export-limit thins a frequent failure. The spans that pass must say so in `th`, so that the backend can count all of them.

The input is lines. With control=1 it is OTLP."""

import re
import struct
import time

from common import CONTROL, STREAMS, Backend, end_files, export_otlp, files, line, up
from harness import SERVER, new_trace, request, span, verdict

(stream,), backend, count = files(1), Backend(), 0
cluster = up("--streams", STREAMS, "--follow", "--reach-time", "1s", "--export-limit", 200, "--input", "otlp-proto" if CONTROL else "lines")
exporter = export_otlp(backend.url)
for _ in range(150):
    ids, count = [new_trace() for _ in range(200)], count + 200
    body = request([span(it, kind=SERVER, error=True) for it in ids])
    stream.write(struct.pack(">I", len(body)) + body if CONTROL else b"".join(line(it.hex(), error=True) for it in ids))
    time.sleep(0.1)
end_files()
cluster.wait(90), exporter.wait(90)
spans = [it for _, it in backend.spans[""]]


def threshold(it):
    return int((re.findall("th:([0-9a-f]+)", it.trace_state) or ["0"])[0].ljust(14, "0"), 16)


counted = sum(1 / (1 - threshold(it) / 2**56) for it in spans)
verdict(
    counted < count / 2,
    f"of {count} failures {len(spans)} were exported, {sum(threshold(it) > 0 for it in spans)} of them with th, "
    f"so the backend counts {counted:.0f}",
)
