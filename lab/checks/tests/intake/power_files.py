"""`etg up` follows files, and its disk loses power while traces are being output (B1, B2, B5, C2).

With same_disk=1 the files are on that disk too, and their writer does not sync. It appends again after the restart.
"""

import collections
import itertools
import os
import random
import signal
import subprocess
import time
from pathlib import Path

from harness import ETG, SCRATCH, background, option, say, verdict
from outages import Disk

disk, dice, same_disk = Disk(), random.Random(option("seed", 1)), option("same_disk", 0)
folder, store = (disk.path if same_disk else SCRATCH) / "spans", disk.path / "store"
folder.mkdir()
files, reads, numbers = [folder / f"{it}.log" for it in range(4)], [], itertools.count(1)
[it.touch() for it in files]


def write(seconds):
    for _ in range(int(seconds * 10)):
        traces = list(itertools.islice(numbers, 200))
        for k, path in enumerate(files):
            with open(path, "a") as file:
                file.writelines(
                    f"{n:016x}|{1700000000000000 + n + k}|{k + 1:x}|0|5|shop|work|host|{'error=1' if n % 10 == k else 'a=b'}\n"
                    for n in (it + 300 * k for it in traces)
                )
        time.sleep(0.1)


def start():
    reach = ["--reach-time", "4s"] if option("timed", 0) else ["--reach", "2000"]
    return subprocess.Popen(
        [
            ETG,
            "up",
            "--streams",
            folder,
            "--store",
            store,
            "--follow",
            *reach,
            "--collectors",
            str(dice.randint(1, 3)),
            "--assemblers",
            str(dice.randint(1, 3)),
        ],
        stdout=open(SCRATCH / "up.log", "a"),
        stderr=subprocess.STDOUT,
        start_new_session=True,
        cwd=SCRATCH,
        env={**os.environ, "TMPDIR": str(SCRATCH)},
    )


def read(*words):
    return subprocess.run([ETG, "cat", "--store", store, "--format", "lines", *words], capture_output=True, text=True).stdout


for _ in range(option("losses", 25)):
    up = start()
    write(dice.uniform(0.2, 5))
    thread = background(write, 1)
    reads.append(read())
    os.killpg(up.pid, signal.SIGKILL), up.wait(), thread.join(), time.sleep(0.3)
    option("control", 0) or disk.lose_power()
    write(option("head_start", 0.5))
up = start()
write(2)
[Path(f"{it}.done").touch() for it in files]
code, final, wanted = up.wait(120), read(), collections.defaultdict(list)
[wanted[line[:16]].append(line) for it in files for line in it.read_text().splitlines()]
wanted = sorted("\n".join(it) for it in wanted.values() if any("error" in line for line in it))
got = sorted(filter(None, final.split("\n\n")))
changed = sum(not final.startswith(it) for it in reads)
say([len(it) for it in reads], repr((SCRATCH / "up.log").read_text()[-500:]))
verdict(
    bool(code or changed or got != wanted),
    f"exit {code}; {len(got)} of {len(wanted)} traces, {len(set(got) - set(wanted))} wrong; {changed} reads changed",
)
