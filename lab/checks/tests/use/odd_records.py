"""A file of protobuf records must yield its error trace, or halt the cluster at a tear.

case=large: the failing span has 17 MiB. In the control it has 15.
case=tear: the record before it is torn, and lacks just as many bytes of its last text as the failing one has. In the control it is whole.
"""

import struct

from files import CONTROL, Cluster, make_streams, output, status
from harness import SERVER, field, new_trace, option, request, span, verdict


def record(*spans):
    body = request(spans)
    return struct.pack(">I", len(body)) + body


[path], trace, is_tear = make_streams(1), new_trace(), option("case", "large") == "tear"
failing = record(span(trace, 1, kind=SERVER, error=True, tags={} if is_tear else {"body": "x" * ((15 if CONTROL else 17) << 20)}))
before = record(span(new_trace(), 1, extra=field(9, field(1, "query") + field(2, field(1, "x" * 1000)))))
path.write_bytes((before[: -len(failing)] if is_tear and not CONTROL else before) + failing + record(span(new_trace(), 1)))
cluster = Cluster("--input", "otlp-proto", follow=False)
code = cluster.process.wait(120)
is_out = any(it[0].startswith(trace.hex()) for it in output())
has_halted = is_tear and code != 0 and "torn" in cluster.said()
verdict(
    not is_out and not has_halted,
    f"exit code {code}, the error trace is output: {is_out}, the status is `{status()['verdict']['condition']}`",
)
