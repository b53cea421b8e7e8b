"""Sampled traces have a shorter retention than error traces. The plans from window 5 on are lost, and `etg accept-gap` rewinds.
case=export: `etg export` must deliver the error traces of rewound/1. case=page: the page must show sampled traces that come afterwards.
In the control no sampled trace has expired."""

import time

from checker import get, read, run, show, up
from connectors import common
from harness import ETG, give_up, option, until, verdict
from rig import CONTROL, STORE, Load, exporter, plans, problems

flags = ["--reach-time", "2s", "--keep-slower-than", "1s", "--page", "127.0.0.1:16686", "--retain-sampled"]
cluster, load = up(ETG, STORE, *flags, "1h" if CONTROL else "15s"), Load()
time.sleep(50)
load.stop(), time.sleep(6), cluster.stop()
[it.unlink() for it in plans()[5:]]
show(ETG, "accept-gap", "--store", STORE, "--yes")
if option("case", "export") == "export":
    errors, backend = set(read(STORE / "rewound/1")[0]), common.Backend()
    errors or give_up("nothing was set aside")
    sending = exporter(backend, store=STORE / "rewound/1")
    until(lambda: errors <= backend.ids() or not sending.runs(), 40)
    verdict(
        not errors <= backend.ids(),
        f"the backend has {len(errors & backend.ids())} of the {len(errors)} error traces of rewound/1 {problems(sending, 1).strip()}",
    )
old, cluster = set(load.slow), up(ETG, STORE, *flags, "1h")
load.start(), time.sleep(3), load.stop()
new = load.slow - old
until(lambda: new <= set(read(STORE, "--class", "sampled")[0]), 120) or give_up("they are not sampled")


def absent():
    return [it for it in new if get("/api/traces/" + it)[0] != 200]


until(lambda: time.sleep(1) or not absent(), 20)
verdict(
    bool(absent()),
    f"the page answers 404 for {len(absent())} of {len(new)} new sampled traces that `etg cat` prints; status: "
    f"{run(ETG, 'status', '--store', STORE)[1].splitlines()[0]}",
)
