"""Two machines have copies of a busy and of a quiet file. The copying of the quiet file's only line once takes 20 s.

A minute later all copies have long been level, and an error in the busy file must be output within 10 s.
With restart=1 the assembler is restarted just after that line has arrived.
With control=1 that line is copied at once.
"""

import time

from common import CONTROL, HOME, STORE, etg, line, output, start
from harness import ETG, free_port, give_up, new_trace, now, option, say, until, verdict

folders = [HOME / "a", HOME / "b"]
*collectors, assembler = [f"127.0.0.1:{free_port()}" for _ in range(3)]
for folder in folders:
    folder.mkdir()
busy, quiet = [[open(it / name, "ab", buffering=0) for it in folders] for name in ("busy.log", "quiet.log")]
etg("init", "--streams", folders[0], "--reach-time", "3s")[0] == 0 or give_up("etg init has failed")
for folder, address in zip(folders, collectors, strict=True):
    start(ETG, "collector", "--store", STORE, "--streams", folder, "--follow", "--listen", address)
lists = ["--assemblers", assembler, "--collectors", ",".join(collectors)]
command = [ETG, "assembler", "--store", STORE, "--id", 0, "--listen", assembler, *lists]
leader = start(*command)


def write_busy(text):
    for copy in busy:
        copy.write(text)


def pass_time(seconds):
    for _ in range(seconds * 5):
        write_busy(line(new_trace().hex()))
        time.sleep(0.2)


pass_time(4)
text = line(new_trace().hex())
quiet[0].write(text)
pass_time(0 if CONTROL else 20)
quiet[1].write(text)
if option("restart", 0):
    pass_time(2)
    leader.kill()
    leader.wait()
    start(*command)
pass_time(60)
id, began = new_trace().hex(), now()
write_busy(line(id, error=True))
until(lambda: pass_time(1) or id in output(), 10) or say(etg("status")[1].split("\n")[0])
until(lambda: id in output() or pass_time(1), 50)
verdict(now() - began > 10, f"the trace has waited {now() - began:.1f} s, with a reach of 3 s")
