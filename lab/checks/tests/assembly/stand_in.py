"""Of 48 assemblers of 64MiB only one runs, and the files have a backlog of 1.5M spans whose traces all fail. In the control it is the
only one listed."""

import os
import subprocess

from harness import ETG, option, until, verdict
from rig import Cluster

cluster = Cluster(
    "--reach-time",
    "5s",
    files=1,
    input="lines",
    assemblers=1 if option("control", 0) else option("assemblers", 48),
    collectors=2,
    memory="64MiB",
    follow=False,
    start=False,
)
os.unlink(cluster.files[0].name)
subprocess.run(
    [ETG, "generate", cluster.streams, "--spans", str(option("spans", 1_500_000)), "--trace-spans", "3", "--failing", "1"], check=True
)
cluster.etg("init", "--streams", cluster.streams, *cluster.settings)
for node in ("collector", 0), ("collector", 1), ("assembler", 0):
    cluster.start(*node)
cat = subprocess.Popen([ETG, "cat", "--follow", "--id", "f" * 17, "--store", cluster.store], stdout=subprocess.DEVNULL)
until(lambda: cat.poll() is not None, 90)
verdict(cluster.peaks["assembler"] > 64 << 20, f"the assembler had {cluster.peaks['assembler'] / 2**20:.1f} MiB of 64 MiB")
