"""Each of two machines has one of a store's files. The cluster is healthy, and `etg accept-gap --dry-run` on the
first must find nothing wrong. With control=1 that machine has both files.
"""

from common import CONTROL, HOME, STORE, etg, line, logged, output, start
from harness import ETG, free_port, give_up, new_trace, until, verdict

folders = [HOME / "a", HOME / ("a" if CONTROL else "b")]
*collectors, assembler = [f"127.0.0.1:{free_port()}" for _ in range(3)]
for number, folder in enumerate(folders):
    folder.mkdir(exist_ok=True)
    (folder / f"s{number}.log").write_bytes(line(new_trace().hex(), error=True))
made = etg("init", "--streams", folders[0], "--stream-names", "s0.log,s1.log", "--reach-time", "1s")
made[0] == 0 or give_up(made)
for folder, address in zip(folders, collectors, strict=False):
    start(ETG, "collector", "--store", STORE, "--streams", folder, "--follow", "--listen", address)
lists = ["--assemblers", assembler, "--collectors", ",".join(collectors)]
start(ETG, "assembler", "--store", STORE, "--id", 0, "--listen", assembler, *lists)
until(lambda: len(output()) == 2, 40) or give_up("no output", logged())
code, out, errors = etg("accept-gap", "--streams", folders[0], "--dry-run")
verdict(code != 0, f"exit code {code}: {(out + errors).strip()}")
