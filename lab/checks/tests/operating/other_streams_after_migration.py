"""`etg accept-gap` is given another store's folder of streams by mistake, for a migrated store. In the control, this release has made
the store."""

import time

from checker import Process, damage, read, release, run, show
from harness import ETG, SCRATCH, option, verdict

is_control = option("control", 0)
for name, seed in (("streams", 1), ("other", 2)):
    run(ETG, "generate", SCRATCH / name, "--spans", 100000, "--streams", 2, "--failing", 0.1, "--seed", seed)
flags = ["--streams", SCRATCH / "streams", "--follow", "--collectors", 1, "--assemblers", 1, "--reach", 1000]
for it in (SCRATCH / "streams").glob("*.done"):
    it.unlink()
if not is_control:
    show(release("bfd119b"), "init", "--store", "old", "--streams", SCRATCH / "streams", "--reach", 1000)
    show(ETG, "migrate", "--from", "old", "--store", "store")
cluster = Process(ETG, "up", "--store", "store", *flags)
time.sleep(8)
cluster.stop()
before = read("store")[0]
damage(max((SCRATCH / "store").glob("windows/*/*.part"), key=lambda it: it.stat().st_size))
show(ETG, "accept-gap", "--streams", SCRATCH / "other", "--store", "store")
show(ETG, "repair", "--streams", SCRATCH / "streams", "--store", "store")
after = read("store")[0]
lost = sum(after.get(id) != spans for id, spans in before.items())
verdict(lost > 0, f"{lost} of {len(before)} traces are lost for good, although the store's own streams have all their spans")
