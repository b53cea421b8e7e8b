"""`etg cat --checkpoint FILE >> OUT` runs to its end, the machine loses power, and the command runs again.

It may repeat traces, but must skip none (D15). The control has the same steps without the loss of power.
"""

import time

from cluster import Cluster, Exporter, names, sh
from harness import ETG, SERVER, give_up, new_trace, option, request, span, until, verdict
from outages import Disk

disk = Disk("300M")
c = Cluster(1, 1, 1, folder=disk.path / "store")
archive, sender, sent = disk.path / "archive", Exporter([c.receivers[0].ip]), set()


def send_and_archive():
    traces = [new_trace() for _ in range(100)]
    sender.deliver(request([span(it, kind=SERVER, error=True) for it in traces])) or give_up("refused")
    sent.update(it.hex() for it in traces)
    until(lambda: len(names(c)[0]) == len(sent), 60) or give_up("the traces are not out")
    append()


def append():
    sh(f"{ETG} cat --store {c.store} --format lines --checkpoint {disk.path}/checkpoint >> {archive}")


send_and_archive()
sh(f"sync -f {disk.path}")
send_and_archive()
sender.deliver(request([span(new_trace(), kind=SERVER)]))  # The cluster goes on, and its syncs commit the rename.
time.sleep(2)
for node in c.nodes:
    node.kill()
if not option("control", 0):
    disk.lose_power()
append()
len(names(c)[0]) == len(sent) or verdict(True, "the store has lost traces")
skipped = sent - {line[:32] for line in archive.read_text().split("\n")}
verdict(bool(skipped), f"the archive lacks {len(skipped)} of {len(sent)} traces")
