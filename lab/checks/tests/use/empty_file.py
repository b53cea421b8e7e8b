"""An empty further file, which the manual calls harmless, keeps the same command from resuming. The control has none."""

from files import CONTROL, SPANS, Cluster, append, healthy, line, make_streams, new_id, output
from harness import give_up, until, verdict

paths, cluster = make_streams(2), Cluster()
CONTROL or (SPANS / "s99.log").touch()


def write():
    return [append(it, line(new_id(), tags="error=1") + healthy(21_000)) for it in paths]


write()
until(lambda: len(output()) == 2, 30) or give_up("nothing is output")
cluster.stop()
cluster = Cluster()
write()
until(lambda: len(output()) == 4 or cluster.process.poll() is not None, 30)
verdict(len(output()) < 4, f"after Ctrl-C and the same command, {len(output())} of 4 traces are output: {cluster.said().strip()[-200:]}")
