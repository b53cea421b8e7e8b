"""A store keeps slow traces beside a file of policies. The file is edited and given to `etg reconfigure`. The control only changes the
hold."""

import time

from checker import Record, read, show, up
from harness import ETG, SCRATCH, give_up, new_trace, option, until, verdict

file, record = SCRATCH / "policies.yaml", Record()
policy = "policies:\n  - {name: vip, type: string_attribute, string_attribute: {key: tier, values: [%s]}}\n"
file.write_text(policy % "gold")
flags = ["--policies", file, "--keep-slower-than", "2s"]
cluster = up(ETG, "store", *flags)


def kept():
    """How many of ten slow traces are output. An error follows them."""
    traces, last = [new_trace() for _ in range(10)], new_trace()
    record.send(*[(it, "slow", dict(seconds=3)) for it in traces])
    time.sleep(3)
    record.send((last, "last", dict(error=True)))
    until(lambda: last.hex() in read("store")[0], 120) or give_up("nothing is output")
    output = read("store", "--class", "sampled")[0]
    return sum(it.hex() in output for it in traces)


kept() == 10 or give_up("slow traces are not kept")
if option("control", 0):
    show(ETG, "reconfigure", "--store", "store", "--hold", "2m")
else:
    file.write_text(policy % "gold, platinum")
    show(ETG, "reconfigure", "--store", "store", "--policies", file)
after = kept()
code, text = show(ETG, "init", "--store", "store", "--request-log", *flags)
verdict(after < 10, f"{after} of 10 slow traces are kept afterwards, and a start with the same flags {'is refused' if code else 'works'}")
