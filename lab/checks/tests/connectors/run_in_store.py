"""`etg up --follow` is given the same folder as --store and as --run-dir. It must output traces and list its nodes.

With control=1 the run folder lies within the store's.
"""

from pathlib import Path

from common import CONTROL, STORE, STREAMS, files, line, logged, output, start
from harness import ETG, new_trace, say, until, verdict

run, id = Path(STORE, "run" if CONTROL else ""), new_trace().hex()
files(1)[0].write(line(id, error=True))
start(ETG, "up", "--streams", STREAMS, "--follow", "--reach-time", "1s", "--store", STORE, "--run-dir", run)
is_listed, is_output = until((run / "nodes.json").exists, 20), until(lambda: id in output(), 20)
say(logged())
verdict(not (is_listed and is_output), f"nodes.json exists: {is_listed}; the trace is output: {is_output}")
