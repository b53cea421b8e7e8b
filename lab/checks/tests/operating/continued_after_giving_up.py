"""Ten slow traces are sampled. Their page is damaged while the exporter is down, and is given up. The traces then fail, and the store
has them whole.
The backend must get them whole too. In the control nothing is damaged."""

import time

from checker import Record, damage, read, show, up
from connectors import common
from harness import ETG, SERVER, give_up, new_trace, option, say, until, verdict
from rig import CONTROL, STORE, Load, delivered, exporter, plans, problems

record, backend, traces = Record(), common.Backend(), [new_trace() for _ in range(10)]
cluster = up(ETG, STORE, "--keep-slower-than", "1s", *option("flags", "").split())
record.send(*[(it, "root", dict(id=1, kind=SERVER, seconds=2)) for it in traces])
until(lambda: len(read(STORE, "--class", "sampled")[0]) == 10, 90) or give_up("nothing is sampled")
load = Load()
time.sleep(12)
load.stop()
cluster.stop()
page = sorted(STORE.glob("windows/*/*.s*.page"))[0]
if not CONTROL:
    damage(page)
    window = int(page.name[:10])
    for it in plans()[window : window + 2 * option("plans", 1)]:
        damage(it)
show(ETG, "accept-gap", "--store", STORE, "--yes")
cluster = up(ETG, STORE, "--keep-slower-than", "1s", *option("flags", "").split())
record.send(*[(it, "refund", dict(id=2, parent=1, error=True)) for it in traces])
ids = [it.hex() for it in traces]
until(lambda: set(ids) <= set(read(STORE)[0]), 120)
stored, marks = read(STORE)
sending = exporter(backend)
until(lambda: all("refund" in delivered(backend)[it] for it in ids), 30)
time.sleep(2)
got = delivered(backend)
say("stored", stored.get(ids[0]), marks.get(ids[0]), "delivered", got[ids[0]], problems(sending))
partial = [it for it in ids if set(got[it]) != {"root", "refund"}]
verdict(
    bool(partial),
    f"{len(partial)} of 10 error traces are partial at the backend, and "
    f"{sum(stored.get(it) == [['root', 'refund']] for it in ids)} are whole in the store",
)
