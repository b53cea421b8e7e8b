"""case=copy: `etg status` of a backup, while the cluster runs at the same addresses. In the control it has stopped.
case=older: `etg status` of a running cluster of c4ec0c4. In the control, that is of 7b795f7b."""

import json
import subprocess
import time

from checker import Process, Record, read, release, run, up
from harness import ETG, SCRATCH, give_up, new_trace, option, until, verdict

record, is_control = Record(), option("control", 0)


def send(count):
    for _ in range(count):
        record.send((new_trace(), "pay", dict(error=True)))
    until(lambda: len(read("store")[0]) == len(record.failing), 120) or give_up("nothing is output")


def status(store):
    it = json.loads(run(ETG, "status", "--json", "--store", store)[1])
    return it["verdict"]["condition"], it["verdict"]["sentence"], it["counts"]["traces"]


if option("case", "copy") == "older":
    cluster = up(release("7b795f7b" if is_control else "c4ec0c4"), "store")
    send(5)
    condition, sentence, _ = status("store")
    verdict(condition == "stopped", f"the cluster runs, and the status is `{condition}`: {sentence}")
run(ETG, "init", "--store", "store", "--request-log")
peers = ["--collectors", "127.0.0.1:7400", "--assemblers", "127.0.0.1:7401"]
roles = {
    "collector": ["--listen", "127.0.0.1:7400"],
    "assembler": ["--id", 0, "--listen", "127.0.0.1:7401", *peers],
    "receiver": ["--id", 0, "--listen-otlp", "127.0.0.1:4317"],
}


def start():
    return [Process(ETG, role, "--store", "store", *flags) for role, flags in roles.items()]


nodes = start()
send(5)
[it.kill() for it in nodes]
subprocess.run(["cp", "-a", "store", "backup"], cwd=SCRATCH, check=True)
nodes = start()
send(20)
time.sleep(5)
is_control and [it.kill() for it in nodes]
condition, _, traces = status("backup")
verdict(
    condition == "flowing" or traces > 5,
    f"the backup has {len(read('backup')[0])} traces and no cluster, and its status is `{condition}`, with {traces} traces",
)
