"""A writer of protobuf dies within a large record, writes five small ones, and dies within the sixth. Then it runs on.

The cluster halts, and `etg accept-gap` is run at each halt. All whole records' errors must be output.
With control=1 the writer dies only the first time.
"""

import struct

from common import CONTROL, HOME, STREAMS, etg, files, output
from harness import give_up, new_trace, request, say, span, verdict

stream, wanted = files(1)[0], set()


def record(trace, text_bytes):
    body = request([span(trace, error=True), span(trace, tags={"text": "x" * text_bytes})])
    return struct.pack(">I", len(body)) + body


def write_whole(count):
    for _ in range(count):
        wanted.add((trace := new_trace()).hex())
        stream.write(record(trace, 10))


write_whole(2)
stream.write(record(new_trace(), 3000)[:400])
write_whole(5)
CONTROL or stream.write(record(new_trace(), 10)[:70])
write_whole(30)
flags = ["--streams", STREAMS, "--input", "otlp-proto", "--run-dir", HOME / "run", "--collectors", 1]
for _ in range(4):
    if etg("up", *flags)[0] == 0:
        break
    say(*etg("accept-gap", "--streams", STREAMS, "--yes"))
else:
    give_up("the cluster keeps halting")
lost = wanted - set(output())
verdict(bool(lost), f"{len(lost)} of {len(wanted)} whole records' error traces are not output")
