"""A store whose retention has deleted windows loses a small object while it is stopped. Its file is intact.

case=totals: with both `metrics/N.totals` damaged, the span metrics must not fall in silence (T2, U10, U14).
case=watermark: without `low-watermarks/`, `etg accept-gap` must give nothing up and bring nothing back (U15, B5).
In the control nothing is lost."""

import time

from checker import Stream, damage, read, run, show
from harness import ETG, option, until, verdict
from rig import CONTROL, STORE, counted, into_file, problems

case, stream = option("case", "totals"), Stream()
flags = ["--reach-time", "2s", "--lookback", "15s", "--span-metrics", "--retain", "10s"]
cluster, load = stream.up(*flags), into_file(stream)
time.sleep(55)
load.stop(), until(lambda: counted()[0] == load.spans(), 20), cluster.stop()
spans, traces = counted()[0], set(read(STORE)[0])
if case == "totals":
    CONTROL or [damage(it) for it in STORE.glob("metrics/*.totals")]
else:
    CONTROL or [it.unlink() for it in STORE.glob("low-watermarks/*")]
_, text = show(ETG, "accept-gap", "--store", STORE, "--streams", stream.folder)

if case == "watermark":
    back, given_up = set(read(STORE)[0]) - traces, text.count("giving up part")
    verdict(bool(back or given_up), f"{len(back)} deleted traces are back, and {given_up} parts were given up")

cluster = stream.up(*flags)
load.start(), time.sleep(2), load.stop()
until(lambda: time.sleep(1) or sum(counted()) == load.spans(), 30)
verdict(
    sum(counted()) < load.spans(),
    f"the totals went from {spans} to {counted()[0]} of {load.spans()} spans, with {counted()[1]} uncounted; "
    f"status: {run(ETG, 'status', '--store', STORE)[1].splitlines()[0]} {problems(cluster, 2).strip()}",
)
