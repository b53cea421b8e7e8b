"""D1 (bug 1106). The saved tables are lost while one of two collectors is dead. One failing trace whose root has a slow clock then stops
all output.

`control=1` leaves both collectors alive. `tables=kept` leaves the tables alone instead.
"""

import json
import os
import shutil
import signal
import subprocess
import time

from harness import SERVER, Canary, Sender, Up, give_up, new_trace, now, option, request, say, sleep_until, span, verdict

control, loses_tables = option("control", 0), option("tables", "lost") == "lost"
up = Up(4700, "--collectors", "2", "--assemblers", "2", "--no-restart", "--reach-time", "2s", "--lookback", "10s", "--hold", "5s")
nodes = {(it["role"], it["id"]): it for it in json.loads((up.data / "run/nodes.json").read_text())}
canary = Canary(up)


def segments():
    return sorted(int(it.name) for it in (up.store / "log/segments").glob("*/*") if it.name.isdigit())


sleep_until(35)
if not segments() or segments()[0] == 0:
    give_up("the log was not trimmed", segments()[:3])

if not control:
    os.kill(nodes["collector", 1]["pid"], signal.SIGKILL)
sleep_until(40)
# Either may have the shard. So one is restarted, and the other is paused, which keeps `etg up` running.
first, second = nodes["assembler", 0], nodes["assembler", 1]
os.kill(second["pid"], signal.SIGSTOP)
os.kill(first["pid"], signal.SIGKILL)
time.sleep(0.5)
if loses_tables:
    shutil.rmtree(up.store / "tables")
up.followers.append(subprocess.Popen(first["argv"], stdout=open(up.log, "ab"), stderr=subprocess.STDOUT))
trace = new_trace()
spans = [span(trace, 1, kind=SERVER, start=time.time() - 20), span(trace, 2, 1, error=True)]
if not Sender(up.port).deliver(request(spans)):
    give_up("a request was refused")
struck_at = now()
sleep_until(struck_at + 45)
canary.drain(15)
say(canary.summary(struck_at), "|", up.status(), up.problems(6))
verdict(canary.waits(struck_at)[-1] > 30, canary.summary(struck_at))
