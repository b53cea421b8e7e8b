"""The cluster is restarted, so traces wait for the senders. 20 s later the reach goes from 6 s to 3 s. Traces that were
whole 10 s before that have lost nothing by it, and must not be marked for it. Control: there is no restart."""

import time

from checker import read, show, up
from harness import ETG, give_up, until, verdict
from rig import CONTROL, STORE, Load

cluster, load = up(ETG, STORE), Load()
time.sleep(3)
if not CONTROL:
    cluster.kill()
    cluster = up(ETG, STORE)
time.sleep(10)
whole = set(load.record.failing)
time.sleep(10)
show(ETG, "reconfigure", "--store", STORE, "--reach-time", "3s")
until(lambda: time.sleep(1) or whole <= set(read(STORE)[0]), 90) or give_up("the traces were not output")
marked = [id for id, mark in read(STORE)[1].items() if id in whole and "reach was shortened" in mark]
verdict(bool(marked), f"{len(marked)} of {len(whole)} traces that were whole 10 s before the change are marked for it")
