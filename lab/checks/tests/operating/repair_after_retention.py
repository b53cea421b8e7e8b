"""A part with a late record is damaged after retention has deleted that record's trace. In the control, the trace does not fail again."""

import time

from checker import Stream, damage, part_with, read, show
from harness import ETG, SCRATCH, background, give_up, new_trace, now, option, sleep_until, span, until, verdict

stream, is_on = Stream(), True
cluster = stream.up("--reach-time", "1s", "--lookback", "5s", "--hold", "2s", "--retain", "40s")


def traffic():
    while is_on:
        stream.write(span(new_trace(), error=True))
        time.sleep(0.2)


background(traffic)
time.sleep(3)
began, trace, marker = now(), new_trace(), new_trace()
stream.write(span(trace, id=1, error=True))
sleep_until(began + 30)
option("control", 0) or stream.write(span(trace, id=2, parent=1, error=True))
stream.write(span(marker, error=True))
until(lambda: trace.hex() not in read("store")[0], 60) or give_up("retention has deleted nothing")
time.sleep(14)
is_on = False
cluster.stop()
before, window = read("store")[0], int(part_with(marker).name[:10])
for part in (SCRATCH / "store").glob("windows/*/*.part"):
    abs(int(part.name[:10]) - window) <= 4 and damage(part)
code, text = show(ETG, "repair", "--streams", stream.folder, "--store", "store")
verdict(
    code != 0 or read("store")[0] != before,
    f"the stream is whole, and `etg repair` exits with {code}: "
    + next((it for it in text.splitlines() if "cannot" in it), "all is rebuilt"),
)
