"""A part with error traces and sampled ones cannot be rebuilt. `etg accept-gap` must say that sampled traces will be lost, if they will.
case=part: the part's own object is damaged, and its sampled page is intact. case=page: the other way round. In the control there is no
policy."""

import re
import time

from checker import damage, part_with, read, show, up
from harness import ETG, option, verdict
from rig import CONTROL, STORE, Load

policy = [] if CONTROL else ["--keep-percent", "100"]
cluster, load = up(ETG, STORE, *policy, "--reach-time", "1s", "--lookback", "3s", "--hold", "2s"), Load()
time.sleep(25)
load.stop(), time.sleep(4), cluster.stop()


def both():
    return [len(read(STORE)[0]), len(read(STORE, "--class", "sampled")[0])]


before, part = both(), part_with(bytes.fromhex(list(read(STORE)[0])[40]))
damage(part if CONTROL or option("case", "part") == "part" else next(part.parent.glob(part.stem + ".s*.page")))
said = re.search(r"giving up part .* loses(.*)", show(ETG, "accept-gap", "--store", STORE, "--yes")[1]).group(1)
errors, sampled = [a - b for a, b in zip(before, both(), strict=False)]
is_said = not sampled or "sampled" in said or str(errors + sampled) in said.split()
verdict(not is_said, f"it said 'loses{said}', and {errors} error traces and {sampled} sampled ones are gone")
