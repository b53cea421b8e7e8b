"""A producer stalls in the middle of a record, as one with a buffer does. Its stream is ended, and the .done file removed before it
goes on, as the status advises. Each record is one error trace. form=lines|proto|json. With control=1 the stream is not ended."""

import json
import struct
import time
from pathlib import Path

from files import CONTROL, Cluster, end, etg, line, make_streams, new_id, output, status
from harness import SERVER, give_up, new_trace, option, request, say, span, until, verdict

form = option("form", "proto")
paths, ids = make_streams(2), []
flags = [
    "--collectors",
    2,
    "--reach-time",
    "2s",
    *{"lines": [], "proto": ["--input", "otlp-proto"], "json": ["--input", "otlp-json"]}[form],
]
cluster = Cluster(*flags)


def record():
    ids.append(new_trace().hex())
    if form == "lines":
        return line(ids[-1], tags="error=1").encode()
    if form == "json":
        return (
            json.dumps(
                {
                    "resourceSpans": [
                        {"scopeSpans": [{"spans": [{"traceId": ids[-1], "spanId": new_id(), "name": "a", "status": {"code": 2}}]}]}
                    ]
                }
            ).encode()
            + b"\n"
        )
    body = request([span(bytes.fromhex(ids[-1]), kind=SERVER, error=True)])
    return struct.pack(">I", len(body)) + body


file = open(paths[1], "ab", buffering=0)
first, torn = record(), record()
at = option("at", 10)
file.write(first + torn[:at])
CONTROL or end(paths[1:])
until(lambda: output() or cluster.process.poll() is not None, 30) or give_up("nothing is output", cluster.said())
time.sleep(2)
Path(f"{paths[1]}.done").unlink(missing_ok=True)
time.sleep(1)
file.write(torn[at:] + b"".join(record() for _ in range(20)))
time.sleep(3)
if cluster.process.poll() is not None:
    say("it stopped:", cluster.said()[-400:])
    cluster = Cluster(*flags)
until(lambda: time.sleep(0.5) or len(output()) == len(ids), 20)
out = {it[0].split("|")[0] for it in output()}
say(etg("status")[1][:600], etg("cat")[2][:200], cluster.said()[-500:])
verdict(
    out != set(ids),
    f"{len(set(ids) - out)} of {len(ids)} error traces are missing, {len(out - set(ids))} are made up, the status is "
    f"`{status()['verdict']['condition']}`, exit code {cluster.process.poll()}",
)
