"""The backend rejects spans by a partial success. The exporter is then restarted, and the store ends. It must exit with 1. With
control=1 it is not restarted."""

import time

from common import CONTROL, STREAMS, Backend, end_files, export_otlp, files, line, logged, up
from harness import field, give_up, until, varint, verdict

(stream,), rejects = files(1), True
backend = Backend(lambda _, spans: (200, field(1, b"\x08" + varint(len(spans)) + field(2, "too old")), {}) if rejects else None)
cluster, exporter = up("--streams", STREAMS, "--follow", "--reach-time", "1s"), export_otlp(backend.url)
stream.write(line("a1", error=True))
until(lambda: logged("exporter", ["rejected"]), 60) or give_up("nothing was rejected")
time.sleep(3)
rejects = False
if not CONTROL:
    exporter.terminate(), exporter.wait()
    exporter = export_otlp(backend.url)
stream.write(line("b1", error=True))
end_files()
code = exporter.wait(90)
verdict(code != 1, f"a span was rejected, and the exporter ends with code {code}")
