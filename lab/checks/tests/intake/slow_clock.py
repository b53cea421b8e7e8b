"""The collector starts while its machine's wall clock is ten minutes behind, and the clock is set right 5 s later, as after a boot. Much
later, a trace is output, and a span of it is delayed for over a lookback. It must be in a late record. Control: the clock is right
throughout. This needs `cc`, for a library that shifts the clock."""

import itertools
import subprocess
import time

from cluster import Cluster, Exporter, names
from harness import SCRATCH, SERVER, background, give_up, new_trace, option, request, say, span, until, verdict

lookback, wrong, library = option("lookback", 20), SCRATCH / "clock-is-wrong", SCRATCH / "clock.so"
subprocess.run(
    ["cc", "-shared", "-fPIC", "-xc", "-", "-o", library],
    check=True,
    input=f"""
#include <time.h>
#include <unistd.h>
#include <sys/syscall.h>
int clock_gettime(clockid_t id, struct timespec *time) {{
  int result = syscall(SYS_clock_gettime, id, time);
  if (id == CLOCK_REALTIME && access("{wrong}", F_OK) == 0) time->tv_sec -= 600;
  return result;
}}""".encode(),
)
cluster = Cluster(1, settings=["--lookback", f"{lookback}s"], start=False)
option("control", 0) or wrong.touch()
cluster.collectors[0].inside += ["env", f"LD_PRELOAD={library}"]
cluster.start(cluster.nodes)
time.sleep(5)
wrong.unlink(missing_ok=True)
seen, sender, trace = cluster.follow(), Exporter([cluster.receivers[0].ip]), new_trace()
background(
    lambda it: [(it.post(request([span(new_trace())], "other")), time.sleep(0.2)) for _ in itertools.count()], Exporter(sender.addresses)
)
time.sleep(20)
child = request([span(trace, parent=1, name="child")], "stock")
sender.deliver(request([span(trace, id=1, name="root", kind=SERVER, error=True)], "front"))
time.sleep(lookback + 50)
sender.deliver(child) or give_up("refused")
until(lambda: time.sleep(2) or names(cluster, "--late")[0], 40)
(output, marks), (late, _) = names(cluster), names(cluster, "--late")
found = output.get(trace.hex(), []) + late.get(trace.hex(), [])
say(cluster.etg("show", trace.hex())[1].decode()[:700])
verdict(
    sorted(found) != ["child", "root"],
    f"of two acknowledged spans, the trace and its late records have {found}. {marks.get(trace.hex(), 'It has no mark')}",
)
