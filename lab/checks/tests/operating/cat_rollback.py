"""`etg cat --class all --checkpoint FILE | reader` is killed within a part that has late spans. It is resumed by 57fcce70, on a store
that was never upgraded.
In the control the program under test resumes."""

import subprocess
import time

from checker import Record, read, release, run, up
from harness import ETG, SCRATCH, give_up, new_trace, option, until, verdict

old, record, first = release("57fcce70"), Record(), new_trace()
cluster = up(old, "store", "--reach-time", "1s")
record.send((first, "root", dict(id=1, error=True)))
until(lambda: read("store")[0], 60)
for turn in range(40):
    record.send(
        *[(new_trace(), "root", dict(error=True)) for _ in range(20)], *[(first, f"late{turn}-{n}", dict(parent=1)) for n in range(10)]
    )
    time.sleep(0.15)
until(lambda: len(read("store")[0]) == 801, 60) or give_up("no output")
cluster.stop()
words, skipped = ["cat", "--store", "store", "--class", "all", "--format", "lines", "--checkpoint", "at"], []
for count in (7, 15, 31, 63, 127, 255):
    (SCRATCH / "at").unlink(missing_ok=True)
    cat = subprocess.Popen([ETG, *words], cwd=SCRATCH, stdout=subprocess.PIPE, bufsize=0)
    text = b"".join(cat.stdout.readline() for _ in range(2 * count))
    time.sleep(0.5)
    cat.kill()
    text = (text + cat.stdout.read()).decode() + run(ETG if option("control", 0) else old, *words)[1]
    skipped.append(sum(it not in text for it in record.failing))
verdict(any(skipped), f"of 801 traces, so many were never printed: {skipped}")
