"""A trace's clock is ten minutes ahead. `etg cat --since` a time before its start must print it, also if it was stored 40 s before that.
The control asks for the time at which it was written."""

import time

from files import CONTROL, Cluster, append, healthy, line, make_streams, new_id, output
from harness import verdict

[path], trace, written = make_streams(1), new_id(), time.time()
Cluster("--reach-time", "2s")
append(path, line(trace, tags="error=1", start=written + 600))
for _ in range(50):
    append(path, healthy(1) + line(new_id(), tags="error=1"))
    time.sleep(1)
since = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(written + (0 if CONTROL else 45)))
printed = [it[0].split("|")[0] for it in output("--since", since)]
verdict(trace not in printed, f"{len(printed)} traces are printed; the one that starts last is among them: {trace in printed}")
