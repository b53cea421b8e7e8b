"""A declaration is made and taken back, and stays on the command line. The control leaves out the earlier change of the patience."""

import re

from checker import run, show, up
from harness import ETG, option, verdict

cluster = up(ETG, "store")
option("control", 0) or show(ETG, "reconfigure", "--store", "store", "--sender-patience", "3h")
show(ETG, "reconfigure", "--store", "store", "--sender-retry", "3s")
show(ETG, "reconfigure", "--store", "store", "--sender-retry", "off")


def settings():
    return re.findall(r"--sender-\S+ \S+", run(ETG, "reconfigure", "--store", "store")[1].split("\n")[0])


before = settings()
cluster.stop()
cluster = up(ETG, "store", "--sender-retry", "3s")
after = settings()
verdict(after != before, f"declared before the restart: {before}; after it: {after}")
