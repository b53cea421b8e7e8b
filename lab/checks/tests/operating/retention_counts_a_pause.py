"""A quiet cluster with --retain 60s is paused for 70 s. In the control it is killed for as long."""

import signal
import time

from checker import Record, read, up
from harness import ETG, give_up, new_trace, now, option, until, verdict

cluster, record = up(ETG, "store", "--retain", "60s"), Record()
for _ in range(10):
    record.send((new_trace(), "pay", dict(error=True)))
    time.sleep(0.5)
until(lambda: len(read("store")[0]) == 10, 30) or give_up("nothing is output")
time.sleep(12)
if option("control", 0):
    cluster.kill()
    time.sleep(70)
    cluster = up(ETG, "store", "--retain", "60s")
else:
    cluster.signal(signal.SIGSTOP)
    time.sleep(70)
    cluster.signal(signal.SIGCONT)
time.sleep(5)
left, worked = len(read("store")[0]), now() - 70
worked < 58 or give_up("the machine is too slow")
verdict(left < 10, f"{left} of 10 traces are left, after the cluster has run for {worked:.0f} s in all")
