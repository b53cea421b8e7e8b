"""A step of a long job fails. The trace is held for the job's root, and is output when the hold ends. The root comes half a hold before
a lookback since that output is over. Nothing else is sent meanwhile. The control sends a healthy span twice a second.
With defaults=1 the lookback and the hold are the default ones, which takes six minutes."""

import time

from harness import background, give_up, new_trace, now, option, request, say, span, until, verdict
from rig import Cluster

lookback, hold = (300, 60) if option("defaults", 0) else (50, 40)
cluster = Cluster(*([] if option("defaults", 0) else ["--lookback", f"{lookback}s", "--hold", f"{hold}s"]))
if option("control", 0):
    background(lambda: [time.sleep(0.5) or cluster.send(request([span(new_trace())])) for _ in iter(int, 1)])
trace, began = new_trace(), time.time()
cluster.send(request([span(trace, 2, 1, "step", error=True)]))
until(lambda: time.sleep(0.5) or cluster.names(trace)[0], hold + 30) or give_up("the trace is not out")
out_at = now()
time.sleep(lookback - hold / 2)
cluster.send(request([span(trace, 1, name="job", start=began, seconds=time.time() - began)]))
say(f"the root was acknowledged {now() - out_at:.0f} s after the output, with a lookback of {lookback} s")
cluster.send(request([span(last := new_trace(), error=True)]))
until(lambda: time.sleep(0.5) or cluster.names(last)[0], 60) or give_up("the last trace is not out")
time.sleep(10)
(out, marks), (late, _) = cluster.names(trace), cluster.names(trace, "--late")
verdict("job" not in sum(out + late, []), f"output {out}, late records {late}")
