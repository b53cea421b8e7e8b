"""A copy is put back into a bucket beside nodes that have been idle for 200 s. In the control they have just worked."""

import subprocess
import time

from checker import Process, Record, read, run, start_bucket
from harness import ETG, SCRATCH, give_up, new_trace, now, option, until, verdict

bucket, store, record = start_bucket(), "s3://bkt/store", Record()
run(ETG, "init", "--store", store, "--request-log")
peers = ["--collectors", "127.0.0.1:7400", "--assemblers", "127.0.0.1:7401"]
roles = {
    "collector": ["--listen", "127.0.0.1:7400"],
    "assembler": ["--id", 0, "--listen", "127.0.0.1:7401", *peers],
    "receiver": ["--id", 0, "--listen-otlp", "127.0.0.1:4317"],
}


def work():
    nodes = {role: Process(ETG, role, "--store", store, *flags) for role, flags in roles.items()}
    for _ in range(10):
        record.send((new_trace(), "pay", dict(error=True)))
    until(lambda: len(read(store)[0]) == len(record.failing), 120) or give_up("nothing is output")
    return nodes


for node in work().values():
    node.stop()
subprocess.run(["cp", "-a", bucket / "store", bucket / "copy"], check=True)
nodes = work()
time.sleep(0 if option("control", 0) else option("idle", 200))
(bucket / "store").rename(SCRATCH / "gone")
(bucket / "copy").rename(bucket / "store")
began, exits = now(), {}
while len(exits) < len(nodes) and now() < began + 150:
    exits |= {role: round(now() - began) for role, node in nodes.items() if role not in exits and not node.runs()}
    time.sleep(0.2)
verdict(len(exits) < len(nodes) or max(exits.values()) > 20, f"the seconds until the nodes exit are {exits}, where 10 are promised")
