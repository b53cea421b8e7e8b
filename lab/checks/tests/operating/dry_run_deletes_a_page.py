"""One page of a part gives EIO for a while, and the streams no longer have its spans. `etg accept-gap --dry-run` (or with
command=repair, that) is run meanwhile.
Once the disk reads again, all traces must be there. In the control, `etg cat` meets the fault instead. strace injects the errors."""

import time

from checker import read, run, show, up
from harness import ETG, option, say, verdict
from rig import CONTROL, STORE, Load

command = ["cat", "--class", "all"] if CONTROL else ["repair"] if option("command", "") == "repair" else ["accept-gap", "--dry-run"]
cluster, load = up(ETG, STORE, "--keep-slower-than", "1s", "--reach-time", "1s", "--lookback", "3s", "--hold", "2s"), Load()
time.sleep(30)
load.stop(), time.sleep(4), cluster.stop()
before, page = read(STORE, "--class", "all")[0], sorted(STORE.glob("windows/*/*.s*.page"))[2]
fault = ["strace", "-f", "-o", "/dev/null", "-P", page, "-e", "trace=read,pread64", "-e", "inject=read,pread64:error=EIO"]
show(ETG, *command, "--store", STORE, prefix=fault) if not CONTROL else say(run(ETG, *command, "--store", STORE, prefix=fault)[2])
after = read(STORE, "--class", "all")[0]
verdict(
    after != before,
    f"after `etg {' '.join(command)}` the page {'exists' if page.exists() else 'is deleted'}, "
    f"and `etg cat` prints {len(after)} of {len(before)} traces",
)
