"""The file has its error rule in the section [up], and `etg reconfigure` changes the hold. The control has the rule at the top."""

import time

from checker import Process, Record, read, show
from harness import ETG, SCRATCH, give_up, new_trace, option, until, verdict

rule = 'error-rule = ["http.response.status_code>=500"]\n'
top, section = (rule, "") if option("control", 0) else ("", rule)
(SCRATCH / "etg.toml").write_text(
    f'store = "store"\nrequest-log = true\n{top}[up]\nlisten-otlp = ["127.0.0.1:4317"]\ncollectors = 1\n{section}'
)
env, record = {"ETG_CONFIG": str(SCRATCH / "etg.toml")}, Record()


def start():
    cluster = Process(ETG, "up", env=env)
    until(lambda: "Send spans" in cluster.text(), 90) or give_up(cluster.text())
    return cluster


def kept():
    """How many of ten traces that fail by the rule are output. A plain error follows them."""
    traces, last = [new_trace() for _ in range(10)], new_trace()
    record.send(*[(it, "pay", dict(tags={"http.response.status_code": 503})) for it in traces])
    time.sleep(2)
    record.send((last, "last", dict(error=True)))
    until(lambda: last.hex() in read("store")[0], 120) or give_up("nothing is output")
    output = read("store")[0]
    return sum(it.hex() in output for it in traces)


cluster = start()
kept() == 10 or give_up("the rule does not work")
show(ETG, "reconfigure", "--hold", "2m", env=env)
after = kept()
cluster.stop()
cluster = start()
restarted = kept()
verdict(
    min(after, restarted) < 10,
    f"of 10 traces that fail by the file's rule, {after} are output after the change of the hold, "
    f"and {restarted} after a restart with that file",
)
