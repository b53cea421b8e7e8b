"""--retain-size under steady traffic. case=given-up: the oldest plans are lost, and given up with `etg accept-gap`.
case=damaged: the two oldest retained plans get a flipped bit, and nobody notices. The store must keep its size, or `etg status` must say
what to do. In the control no plan is hurt."""

import os
import subprocess
import time

from checker import damage, run, show, up
from harness import ETG, option, say, verdict
from rig import CONTROL, STORE, Load, plans, problems

case = option("case", "given-up")
flags = ["--reach-time", "1s", "--lookback", "3s", "--hold", "2s", "--sender-retry", "1s", "--retain-size", "1MB"] + [
    "--keep-percent",
    "100",
] * (case == "given-up")


def size():
    return sum(
        int(line.split()[0])
        for line in subprocess.getoutput(f"du -k {STORE}/windows/*/*.plan {STORE}/windows/*/*.part 2>/dev/null").splitlines()
    )


cluster, load = up(ETG, STORE, *flags), Load(traces=60)
time.sleep(60), cluster.stop()
before, oldest = size(), int(max(os.listdir(STORE / "low-watermarks"))[:10])
if not CONTROL and case == "damaged":
    [damage(it) for it in plans() if int(it.stem) in (oldest, oldest + 1)]
elif not CONTROL:
    [it.unlink() for it in plans() if int(it.stem) <= oldest + 2]
    show(ETG, "accept-gap", "--store", STORE, "--yes")
cluster = up(ETG, STORE, *flags)
time.sleep(60)
after, status = size(), run(ETG, "status", "--store", STORE)[1]
say(problems(cluster, 2), "\n", status)
verdict(
    after > 2 * before and "damaged" not in status,
    f"with --retain-size 1MB, plans and parts have gone from {before} to {after} kB; status: {status.splitlines()[0]}",
)
