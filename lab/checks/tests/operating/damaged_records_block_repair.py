"""`tables/` is lost, and the pages of five windows in a row are damaged. The log has dropped what the first needs, but has the spans of
the others.

`etg accept-gap` must save as many traces as it does if those pages are missing. In the control they are missing both times."""

import shutil
import time
from pathlib import Path

from checker import Record, damage, read, run, up
from harness import ETG, SCRATCH, new_trace, option, say, verdict

record, S = Record(), SCRATCH / "s"
cluster = up(ETG, "base", "--reach-time", "1s", "--lookback", "6s", "--hold", "4s", *["--keep-percent", 50] * option("policy", 1))
for _ in range(300):
    record.send(*[(new_trace(), "a", dict(id=1, error=n < 3)) for n in range(5)])
    time.sleep(0.1)
cluster.stop()
stems = [it.stem for it in sorted((SCRATCH / "base").glob("windows/*/*.part"))]


def left(first, harm):
    shutil.rmtree(S, ignore_errors=True), shutil.copytree(SCRATCH / "base", S), shutil.rmtree(S / "tables")
    [harm(it) for stem in stems[first : first + 5] for it in S.glob(f"windows/*/{stem}.*.page")]
    [damage(it) for stem in stems[first : first + 5] for it in S.glob(f"windows/*/{stem}.part")]
    rebuilt = run(ETG, "accept-gap", "--yes", "--store", "s")[1].count("rebuilt part")
    return len(read("s")[0]), rebuilt


for first in range(len(stems) - 8, max(0, len(stems) - 40), -2):
    missing, damaged = left(first, Path.unlink), left(first, Path.unlink if option("control", 0) else damage)
    say(first, missing, damaged)
    damaged < missing and verdict(True, f"traces left and parts rebuilt: {damaged} with damaged pages, {missing} with missing ones")
    if not missing[1]:
        break
verdict(False, "damaged pages cost no more than missing ones")
