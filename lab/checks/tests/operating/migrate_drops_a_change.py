"""A rule is added to a stopped store of version 5, which is then migrated. In the control, the old cluster runs once more before that."""

import shlex
import time

from checker import Record, read, release, show, up
from harness import ETG, give_up, new_trace, option, until, verdict

old, record = release("bfd119b"), Record()
cluster = up(old, "old")
record.send((new_trace(), "first", dict(error=True)))
until(lambda: read("old", program=old)[0], 60) or give_up("nothing is output")
cluster.stop()
show(old, "reconfigure", "--store", "old", "--error-rule", "http.status_code>=500")[0] and give_up("it was refused")
if option("control", 0):
    cluster = up(old, "old")
    show(old, "reconfigure", "--store", "old")
    cluster.stop()
code, text = show(ETG, "migrate", "--from", "old", "--store", "new")
cluster = up(ETG, "new", *shlex.split(text.split(" with ")[-1]))
traces, last = [new_trace() for _ in range(10)], new_trace()
record.send(*[(it, "pay", dict(tags={"http.status_code": 503})) for it in traces])
time.sleep(2)
record.send((last, "last", dict(error=True)))
until(lambda: last.hex() in read("new")[0], 120) or give_up("nothing is output")
output = read("new")[0]
kept = sum(it.hex() in output for it in traces)
verdict(kept < 10, f"{kept} of 10 traces that fail by the rule are output after the migration")
