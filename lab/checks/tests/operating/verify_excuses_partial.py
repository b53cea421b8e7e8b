"""A trace lacks a span that its file has, which came over a lookback before the error. `etg verify` must name it.
case=running: the store is not finished. case=retention: it is, and older windows have expired. In the control it is finished and whole."""

import time

from checker import Stream, read, show
from harness import ETG, give_up, new_trace, option, span, verdict
from rig import CONTROL, STORE

case, stream, trace = "" if CONTROL else option("case", "running"), Stream(), new_trace()
cluster = stream.up(
    "--reach-time", "1s", "--lookback", "4s", "--hold", "2s", "--run-dir", "run", *["--retain", "25s"] * (case == "retention")
)


def traffic(seconds):
    for _ in range(3 * seconds):
        stream.write(span(new_trace(), error=True)), time.sleep(0.33)


traffic(15)
stream.write(span(trace, id=2, parent=1, name="child")), traffic(15)
stream.write(span(trace, id=1, name="root", error=True)), traffic(15)
if case != "running":
    (stream.folder / "a.log.done").touch(), cluster.process.wait(60)
traces, marks = read(STORE)
traces.get(trace.hex()) == [["root"]] or give_up("the trace is", traces.get(trace.hex()))
code, said = show(ETG, "verify", "--store", STORE, "--streams", stream.folder)
verdict(
    trace.hex() not in said,
    f"a trace has 1 of its 2 spans, with the mark {marks.get(trace.hex())}; "
    f"verify exits with {code} and says {said.strip().splitlines()[-1]!r}",
)
