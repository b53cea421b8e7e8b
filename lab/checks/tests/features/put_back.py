"""With a reach in lines, the open file is put back with new times while no cluster runs, and its stream rotates once more.

The file after it is yet to be read. That must be read, or the cluster must halt.
style=logrotate   the open file comes back by `zcat`, and the next by `gunzip`
style=upwards     numbers count upwards, and the open file is replaced by its copy
"""

import time

from connectors.common import CONTROL, STREAMS, line, logged, output, stop, up
from harness import give_up, option, until, verdict
from network import shell

FLAGS = ["--streams", STREAMS, "--follow", "--reach", 5]


def write(number: int) -> None:
    time.sleep(0.1)
    (STREAMS / "a.log").write_bytes(b"".join(line(f"{number}{n:02}", error=n == 0) for n in range(20)))
    time.sleep(0.1)


def run(commands: str) -> None:
    shell(f"cd {STREAMS} && {commands}")


STREAMS.mkdir()
write(1)
cluster = up(*FLAGS)
until(lambda: "100" in output(), 60) or give_up("no output")
stop(cluster)
if option("style", "logrotate") == "logrotate":
    run("mv a.log a.log.1")
    write(2)
    run("mv a.log.1 a.log.2 && mv a.log a.log.1 && gzip a.log.1 a.log.2")
    write(3)
    run(f"gunzip a.log.1.gz && {'gunzip a.log.2.gz' if CONTROL else 'zcat a.log.2.gz > a.log.2 && rm a.log.2.gz'}")
    run("mv a.log.2 a.log.3 && mv a.log.1 a.log.2 && mv a.log a.log.1")
else:
    run("mv a.log a.log.1")
    write(2)
    run("mv a.log a.log.2")
    write(3)
    run("mv a.log a.log.3" + " && cp a.log.1 copy && mv copy a.log.1" * (not CONTROL))
write(4)
cluster = up(*FLAGS, must_start=False)
until(lambda: "400" in output() or logged() or cluster.poll() is not None, 30)
found = sorted(output())
verdict("400" in found and len(found) < 4, f"the failing traces of the files {[it[0] for it in found]} are output. {logged(count=1)}")
