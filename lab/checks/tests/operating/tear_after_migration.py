"""A producer of a protobuf file dies within a record, after the store was migrated. In the control, this release has made the store."""

import struct
import time

from checker import Process, Stream, read, release, show
from harness import ETG, SCRATCH, give_up, new_trace, option, request, say, span, until, verdict

stream, is_control = Stream(), option("control", 0)
cluster = stream.up("--reach", 10, program=ETG if is_control else release(option("old", "bfd119b")))


def flows(seconds):
    trace = new_trace()
    stream.write(span(trace, error=True))
    for _ in range(30):
        stream.write(span(new_trace()))
    return until(lambda: trace.hex() in read("store")[0] or not cluster.runs(), seconds) and cluster.runs()


for _ in range(30):
    stream.write(span(new_trace(), error=True))
time.sleep(4)
cluster.stop()
if not is_control:
    (SCRATCH / "store").rename(SCRATCH / "old")
    show(ETG, "migrate", "--from", "old", "--store", "store")[0] and give_up("it was not migrated")
cluster = stream.up("--reach", 10)
flows(60) or give_up(cluster.text())
body = request([span(new_trace()) for _ in range(5)])
stream.file.write(struct.pack(">I", len(body)) + body[:100])
for attempt in range(3):
    if flows(40):
        verdict(False, f"traces are output after the torn record, with {attempt} runs of `etg accept-gap`")
    say(cluster.text()[-300:])
    cluster.kill()
    show(ETG, "accept-gap", "--streams", stream.folder, "--store", "store", "--yes")
    cluster = Process(
        ETG,
        "up",
        "--streams",
        stream.folder,
        "--store",
        "store",
        "--follow",
        "--input",
        "otlp-proto",
        "--collectors",
        1,
        "--assemblers",
        1,
        "--reach",
        10,
    )
verdict(not flows(40), "the cluster halts at the torn record again after each of 3 runs of `etg accept-gap`, which has said `accepted`")
