#!/usr/bin/env python3
"""An error rule is added while the only assembler is paused. Each trace that fails by it, and is written after `etg reconfigure` has returned, must be output.

With reach=time the reach is 2 s, and not 100 lines.
"""
from common import *

file = files(1)[0]
up("--follow", "--collectors", 1, "--assemblers", 1, *(("--reach-time", "2s") if option("reach", "lines") == "time" else ("--reach", 100)))
background(lambda: [(file.write(b"\n" * 20), time.sleep(0.02)) for _ in iter(int, 1)])
file.write(line("f", error=True))
until(lambda: output()[0], 60) or finish(2, "the cluster does not work")
pid, ids = next(it["pid"] for it in nodes() if it["role"] == "assembler"), []
for turn in range(5):
    time.sleep(2.2)
    os.kill(pid, signal.SIGSTOP)
    threading.Timer(8, os.kill, (pid, signal.SIGCONT)).start()
    resumes, (code, out, errors) = now() + 8, etg("reconfigure", "--error-rule", f"turn={turn}")
    say(f"reconfigure exited with {code}:", (out + errors).strip().split("\n")[-1])
    for n in range(10 * (code == 0)):
        ids.append(f"a{turn}{n}")
        file.write(line(ids[-1], tags=f"&turn={turn}")), time.sleep(0.1)
    time.sleep(max(0, resumes - now()))
    file.write(line(f"b{turn}", error=True))
    until(lambda: f"b{turn}" in output()[0], 60) or finish(1, "the cluster does not go on")
ids or finish(2, "no rule was accepted")
missing = set(ids) - output()[0].keys()
finish(bool(missing), f"{len(missing)} of {len(ids)} traces that fail by a new rule were never output")
