"""case=elsewhere: `etg upgrade` runs where it reaches the store, and not the nodes, which are of 7b795f7b. The control runs it beside them.
case=same-id: a receiver of 7b795f7b runs, and then a new one with the same --id. In the control that has another."""

import time

from checker import Process, Record, read, release, run, show
from harness import ETG, SCRATCH, give_up, new_trace, option, say, until, verdict

old, streams = release("7b795f7b"), SCRATCH / "streams"
if option("case", "elsewhere") == "same-id":
    run(old, "init", "--store", "store", "--request-log")
    for program, id, port in ((old, 0, 4317), (ETG, option("control", 0), 4318)):
        Process(program, "receiver", "--store", "store", "--id", id, "--listen-otlp", f"127.0.0.1:{port}")
        Record(port).send((new_trace(), "pay", {}))
        time.sleep(2)
    code, _ = show(ETG, "upgrade", "--store", "store")
    verdict(code == 0, f"`etg upgrade` without --force exits with {code} while an older receiver takes requests")
streams.mkdir()
stream = open(streams / "a.log", "ab", buffering=0)
cluster = Process(old, "up", "--store", "store", "--streams", streams, "--follow", "--reach-time", "1s", "--collectors", 1)


def flows(seconds):
    trace = new_trace().hex()
    stream.write(f"{trace}|{time.time_ns() // 1000}|1|0|5|shop|pay|host|error=1\n".encode())
    return until(lambda: trace in read("store")[0], seconds)


until((SCRATCH / "store/cluster-info").exists, 60) and flows(60) or give_up(cluster.text())
code, _ = show(ETG, "upgrade", "--store", "store", prefix=[] if option("control", 0) else ["unshare", "--net"])
time.sleep(8)
still_flows = flows(30)
say(cluster.text()[-300:])
verdict(
    code == 0,
    f"`etg upgrade` without --force exits with {code} while every node is older, "
    f"and the output {'goes on' if still_flows else 'has stopped'}",
)
