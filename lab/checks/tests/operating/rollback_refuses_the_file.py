"""Until `etg upgrade`, the nodes can be rolled back. Here the new release sets a silent peer by a flag, and then
applies an edit of the configuration file. The last release must then start with that file.

With `control=1` no silent peer is set.
"""

import time

from checker import Process, release, show
from harness import ETG, SCRATCH, option, say, verdict

OLD, CONFIG = release("57fcce70"), ["--config", "etg.toml"]


def write_file(hold):
    (SCRATCH / "etg.toml").write_text(f"""
        store = "store"
        request-log = true
        hold = "{hold}"
        drain = "2s"
        collectors = ["127.0.0.1:7400"]
        assemblers = ["127.0.0.1:7401"]
        [assembler]
        listen = "127.0.0.1:7401"
    """)


def refusals(program):
    """Runs the nodes for a while, and gives the last words of those that have exited."""
    nodes = [Process(program, role, *CONFIG) for role in ("receiver", "collector", "assembler")]
    time.sleep(5)
    words = [it.text().strip()[-300:] for it in nodes if not it.runs()]
    for it in nodes:
        it.stop()
    return words


write_file("30s")
show(OLD, "init", *CONFIG)
if not option("control", 0):
    show(ETG, "reconfigure", "--store", "store", "--silent-peer", "payments")
say("the last release, before:", refusals(OLD))
write_file("40s")
show(ETG, "reconfigure", *CONFIG)
say("the new release:", refusals(ETG))
refused = refusals(OLD)
verdict(bool(refused), f"after the rollback, {len(refused)} of 3 nodes refuse to start: {refused[:1]}")
