"""A trace is output. Over a lookback later, one of its spans arrives delayed and makes a late record. A prompt span follows 3 s after
that one, so within a lookback of the trace's last late span. Options: lookback (seconds; 0 for the default settings, which takes six
minutes).
The control sends the first of the two within the lookback, and the second at the same time as before."""

import time

from harness import SERVER, background, give_up, new_trace, now, option, request, say, sleep_until, span, until, verdict
from rig import Cluster

lookback, control = option("lookback", 20), option("control", 0)
cluster = Cluster(*(["--lookback", f"{lookback}s", "--hold", "10s"] if lookback else []))
lookback = lookback or 300
background(lambda: [time.sleep(0.5) or cluster.send(request([span(new_trace())])) for _ in iter(int, 1)])
trace, began = new_trace(), time.time()
cluster.send(request([span(trace, 1, name="root", kind=SERVER, error=True)]))
until(lambda: time.sleep(0.5) or cluster.names(trace)[0], 60) or give_up("the trace is not out")
out_at = now()
sleep_until(out_at + (lookback - 5 if control else max(lookback + 8, 35) - 3))
cluster.send(request([span(trace, 2, 1, "delayed", start=began)]))
first_at = now()
sleep_until(first_at + (13 if control else 3))
cluster.send(request([span(trace, 3, 1, "prompt")]))
say(f"late spans were acknowledged {first_at - out_at:.0f} and {now() - out_at:.0f} s after the output")
cluster.send(request([span(last := new_trace(), error=True)]))
until(lambda: time.sleep(0.5) or cluster.names(last)[0], 60) or give_up("the last trace is not out")
time.sleep(10)
(out, marks), (late, _) = cluster.names(trace), cluster.names(trace, "--late")
["delayed"] in late or give_up("no late record at all:", late)
verdict("prompt" not in sum(out + late, []), f"output {out}, late records {late}, marks: {marks or 'none'}")
