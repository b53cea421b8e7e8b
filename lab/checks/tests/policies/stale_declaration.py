"""A declaration that is taken back by `etg up` stays in force, and cuts traces short without a mark.

The operator ran with `--sender-retry 3s`, replaces the balancer, and restarts with `--failover 30s --sender-retry off` (how=omit:
without the old flag; how=file: the same edit in the configuration file). A receiver is then killed, and its sender retries at the other
one after 15 s, well within the new declaration. The control never declares --sender-retry."""

import atexit
import json
import subprocess
import time

from harness import SCRATCH, SERVER, Sender, Up, background, give_up, listens, new_trace, option, request, say, span, until, verdict
from sampling import CONTROL, send, settle

HOW, file = option("how", "off"), SCRATCH / "etg.toml"
COMMON = ["--listen-otlp", "127.0.0.1:4400", "--no-restart"] + (["--config", str(file)] if HOW == "file" else [])
file.write_text("" if CONTROL else "sender-retry = '3s'\n")
up = Up(4317, *COMMON)
up.process.terminate()
up.process.wait()
up.flags = COMMON + ([] if CONTROL or HOW == "file" else ["--sender-retry", "3s"])
up.start()
up.process.terminate()
up.process.wait()
file.write_text("failover = '30s'\n")
up.flags = COMMON + {"off": ["--failover", "30s", "--sender-retry", "off"], "omit": ["--failover", "30s"], "file": []}[HOW]
up.start() or give_up(up.log.read_text()[-400:])
say(up.etg("reconfigure")[1].split("\n")[0], up.problems())
argv = [it for it in json.loads((up.data / "run/nodes.json").read_text()) if it["role"] == "receiver"][0]["argv"]
words, skip = [], False
for word in argv:
    is_own = word.split("=")[0] in ("--id", "--listen-otlp", "--metrics")
    if not is_own and not skip:
        words.append(word)
    skip = is_own and "=" not in word
second = subprocess.Popen(
    [*words, "--id", "7", "--listen-otlp", "127.0.0.1:4500", "--metrics", "127.0.0.1:4501"], cwd=up.folder, stderr=subprocess.DEVNULL
)
atexit.register(second.kill)
until(lambda: listens(4500), 20) or give_up("no second receiver", words)
to_second, is_on = Sender(4500), True


def steady():
    while True:
        Sender(up.port).post(request([span(new_trace())], "front"))
        time.sleep(0.3)


background(steady)
settle(up)
for _ in range(10):
    to_second.deliver(request([span(new_trace())], "back"))
    time.sleep(0.3)
traces = [new_trace() for _ in range(20)]
child = request([span(it, 2, 1) for it in traces], "back")
second.kill()
second.wait()
assert to_second.post(child) == 0
send(up.port, request([span(it, 1, kind=SERVER, error=True) for it in traces], "front"))
time.sleep(15)
send(up.port, child)
settle(up)
stored, marked = up.output()
partial = [it.hex() for it in traces if len(stored[it.hex()][0]) < 2]
verdict(
    bool(partial),
    f"{len(partial)} of {len(traces)} error traces are partial, and {sum(it in marked for it in partial)} of those are marked",
)
