"""Nodes that were started by hand have halted at a truncated file. `command` is check or accept-gap. The control truncates nothing."""

import atexit
import os
import subprocess
from pathlib import Path

from files import CONTROL, append, etg, healthy, line, make_streams, new_id, output, status
from harness import ETG, give_up, option, until, verdict

paths = make_streams(2)
Path("etg.toml").write_text(
    'store = "store"\nstreams = "spans"\ncollectors = ["127.0.0.1:7400"]\nassemblers = ["127.0.0.1:7401"]\n'
    '[collector]\nfollow = true\n[assembler]\nlisten = "127.0.0.1:7401"\n'
)
os.environ["ETG_CONFIG"] = "etg.toml"
etg("init")
[atexit.register(subprocess.Popen([ETG, role]).kill) for role in ("collector", "assembler")]
[append(it, line(new_id(), tags="error=1") + healthy(21_000) + line(new_id(), tags="error=1")) for it in paths]
until(lambda: len(output()) == 2, 30) or give_up("nothing is output")
if not CONTROL:
    os.truncate(paths[1], 0)
    until(lambda: status()["verdict"]["condition"] == "halted", 30) or give_up("it does not halt")
words, untruth = {"check": (["check"], "another store"), "accept-gap": (["accept-gap", "--dry-run"], "nothing that is needed")}[
    option("command", "check")
]
done = subprocess.run([ETG, *words], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, timeout=200)
said = [it for it in done.stdout.splitlines() if untruth in it and (not CONTROL or words == ["check"])]
verdict(bool(said), f"the status is `{status()['verdict']['condition']}`, and `etg {words[0]}` says untruly: {said}")
