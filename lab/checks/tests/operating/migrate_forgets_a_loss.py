"""A finished store of version 5 has given up a part, and is migrated. In the control, this release has made it and given the part up."""

import subprocess

from checker import damage, read, release, run, show
from harness import ETG, SCRATCH, give_up, option, say, verdict

program, streams = ETG if option("control", 0) else release("bfd119b"), SCRATCH / "streams"
run(ETG, "generate", streams, "--spans", 100000, "--streams", 2, "--failing", 0.1, "--seed", 1)
run(program, "up", "--streams", streams, "--store", "store", "--collectors", 1, "--assemblers", 1)[0] and give_up("etg up has failed")
before = read("store", program=program)[0]
damage(max((SCRATCH / "store").glob("windows/*/*.part"), key=lambda it: it.stat().st_size))
for it in streams.glob("*.log"):
    subprocess.run(["fallocate", "--punch-hole", "--length", str(it.stat().st_size - 4096), it], check=True)
show(program, "accept-gap", "--streams", streams, "--store", "store", "--yes")[0] and give_up("nothing was given up")
say(run(program, "status", "--store", "store")[1].split("\n")[0], run(program, "cat", "--store", "store")[2])
if program != ETG:
    (SCRATCH / "store").rename(SCRATCH / "old")
    show(ETG, "migrate", "--from", "old", "--store", "store")
lost = len(before) - len(read("store")[0]) or give_up("nothing is lost")
status, warning = run(ETG, "status", "--store", "store")[1].split("\n")[0], run(ETG, "cat", "--store", "store")[2].strip()
verdict(
    "every error trace is output" in status or not warning,
    f"{lost} of {len(before)} traces are given up; status: {status}; warning of `etg cat`: {warning or 'none'}",
)
