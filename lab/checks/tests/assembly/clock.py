"""The collector starts while its machine's clock is ten minutes behind, and the clock is set right 3 s later. A trace is output, and one
of its spans is delayed on its way for over a lookback. The control's clock is right from the start. It needs `cc`, for the library that
shifts the clock."""

import subprocess
import time

from harness import SCRATCH, SERVER, background, give_up, new_trace, option, request, span, until, verdict
from rig import Cluster

(SCRATCH / "clock.c").write_text("""
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t id, struct timespec *time) {
  int result = syscall(SYS_clock_gettime, id, time);
  if (id == CLOCK_REALTIME && access(getenv("BEHIND"), F_OK) == 0) time->tv_sec -= 600;
  return result;
}""")
subprocess.run(["cc", "-shared", "-fPIC", "-o", SCRATCH / "clock.so", SCRATCH / "clock.c"], check=True)
lookback, behind = option("lookback", 20), SCRATCH / "behind"
option("control", 0) or behind.touch()
cluster = Cluster(*(["--lookback", f"{lookback}s", "--hold", "10s"] if lookback else []), start=False)
start = cluster.start


def shifted(role):
    return {"LD_PRELOAD": str(SCRATCH / "clock.so") * (role == "collector"), "BEHIND": str(behind)}


cluster.start = lambda role, number: (cluster.env.update(shifted(role)), start(role, number))
cluster.start_all()
time.sleep(3)
behind.unlink(missing_ok=True)
time.sleep(3)
background(lambda: [time.sleep(0.5) or cluster.send(request([span(new_trace())])) for _ in iter(int, 1)])
trace = new_trace()
delayed = request([span(trace, 2, 1, "delayed")])
cluster.send(request([span(trace, 1, name="root", kind=SERVER, error=True)]))
time.sleep((lookback or 300) + 25)
cluster.send(delayed)
cluster.send(request([span(last := new_trace(), error=True)]))
until(lambda: time.sleep(0.5) or cluster.names(last)[0], 60) or give_up("the last trace is not out")
time.sleep(10)
(out, marks), (late, _) = cluster.names(trace), cluster.names(trace, "--late")
verdict("delayed" not in sum(out + late, []), f"output {out}, late records {late}, marks: {marks or 'none'}")
