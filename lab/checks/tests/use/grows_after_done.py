"""A silent stream is ended, as `etg status` advises. Its producer comes back and appends. In the control it is not ended. `time=1` has a
reach in time."""

import time

from files import CONTROL, Cluster, append, end, healthy, line, make_streams, new_id, output, status
from harness import give_up, option, until, verdict

paths, traces = make_streams(4), {}
cluster = Cluster(*["--reach-time", "3s"] * option("time", 0))


def write(failing):
    """A trace with a span in each stream, whose error is in the stream `failing`."""
    trace = new_id()
    traces[trace] = len(paths)
    for number, path in enumerate(paths):
        append(path, line(trace, tags="error=1" if number == failing else "ok=1"))


write(0)
[append(it, healthy(21_000)) for it in paths]
until(output, 30) or give_up("nothing is output")
CONTROL or end(paths[1:2])
time.sleep(3)
[write(number % 4) for number in range(20)]
[append(it, healthy(21_000)) for it in paths]
time.sleep(30)
stored, condition = output(), status()["verdict"]["condition"]
partial = sum(len(it) < len(paths) for it in stored)
is_told = condition != "flowing" or cluster.process.poll() is not None
verdict(
    partial > 0 or len(stored) < len(traces) and not is_told,
    f"of {len(traces)} error traces, {len(traces) - len(stored)} are missing and {partial} partial, the status is `{condition}`, "
    f"and the log has {cluster.said().count('WARN')} warnings",
)
