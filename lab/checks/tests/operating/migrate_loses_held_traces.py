"""A store of version 5 holds ten failing traces for their roots, and its log has room for less than the hold. The control's log is
ample."""

import random
import time

from checker import Record, read, release, run, show, up
from harness import ETG, background, give_up, new_trace, option, say, until, verdict

old, record, is_on = release("bfd119b"), Record(), True
flags = ["--log-size", "1GB" if option("control", 0) else "20MB"]
cluster = up(old, "old", *flags)


def traffic():
    while is_on:
        record.send(*[(new_trace(), "other", dict(tags={"body": random.randbytes(1000).hex()})) for _ in range(80)])
        time.sleep(0.1)


sender = background(traffic)
time.sleep(5)
traces = [new_trace() for _ in range(10)]
record.send(*[(it, "child", dict(id=2, parent=1, error=True)) for it in traces])
time.sleep(42)
is_on = False
sender.join()
show(old, "status", "--store", "old")
cluster.stop()
read("old", program=old)[0] and give_up("the hold has run out")
show(ETG, "migrate", "--from", "old", "--store", "new")


def whole(program, store):
    cluster, last = up(program, store, *flags), new_trace()
    record.send(*[(it, "root", dict(id=1)) for it in traces])
    time.sleep(2)
    record.send((last, "last", dict(error=True)))
    until(lambda: last.hex() in read(store, program=program)[0], 150) or give_up("nothing is output")
    time.sleep(3)
    say(run(program, "status", "--store", store)[1].splitlines()[0])
    cluster.stop()
    output = read(store, program=program)[0]
    return sum(output.get(it.hex()) == [["child", "root"]] for it in traces)


kept = whole(ETG, "new")
verdict(kept < 10, f"{kept} of 10 held traces are output after the migration; if the old release goes on instead, {whole(old, 'old')} are")
