"""A shipper is killed within a line, and its successor appends whole lines. In the control, that begins with a newline."""

import time

from files import CONTROL, Cluster, append, end, line, make_streams, new_id, output, status
from harness import verdict

paths, fine, failing = make_streams(2), set(), set()
cluster = Cluster()
for cut in range(5, len(line(new_id())) - 1, 4):
    a, b = new_id(), new_id()
    fine.add(a), failing.add(b)
    append(paths[1], line(a) + line(b))
    append(paths[0], line(a)[:cut])
    time.sleep(0.2)
    append(paths[0], "\n" * CONTROL + line(b, tags="http.status_code=500&error=1"))
end(paths)
cluster.process.wait(60)
stored, it = {trace[0].split("|")[0] for trace in output()}, status()
verdict(
    bool(stored - failing),
    f"{len(failing)} tears: {len(stored & failing)} of their error traces are output, "
    f"and {len(stored & fine)} healthy traces and {len(stored - fine - failing)} "
    f"with an ID that nobody wrote. {it['counts']['malformed']} lines count as malformed, and the status is `{it['verdict']['condition']}`",
)
