"""Plans are lost while the Kafka exporter is down, and are rewound. The log no longer has the older traces, so rewound/1 is their only
copy.
The cluster and its exporter go on, and the operator exports rewound/1 to the same topic. That must send all its traces or refuse, and
leave the store's own exporter alone.
In the control, it is given a --checkpoints-topic of its own."""

import time

from checker import Process, read, show, up
from connectors import common
from harness import ETG, give_up, say, until, verdict
from rig import CONTROL, STORE, Load, plans, problems

kafka = common.Kafka()
url, flags = kafka.topic("out"), ["--reach-time", "1s", "--lookback", "3s", "--hold", "2s", "--sender-retry", "1s"]


def export(store, *more):
    return Process(ETG, "export", "kafka", "--store", store, "--to", url, *more)


def sent():
    return {it.key().decode() for it in kafka.consume("out")}


cluster, own, load = up(ETG, STORE, *flags), export(STORE), Load()
until(sent, 60) or give_up("nothing is exported")
own.stop()
kept = len(plans())
time.sleep(50), load.stop(), time.sleep(3), cluster.stop()
[it.unlink() for it in plans()[kept:]]
show(ETG, "accept-gap", "--store", STORE, "--yes")
cluster, own, aside = up(ETG, STORE, *flags), export(STORE), set(read(STORE / "rewound/1")[0])
load.start()
until(lambda: len(plans()) > kept + 50, 120)
rescue = export(STORE / "rewound/1", *["--checkpoints-topic", "rescue"] * CONTROL)
until(lambda: time.sleep(2) or aside <= sent(), 40)
load.stop()
lacking = aside - sent()
has_refused = rescue.process.poll() == 1 and "exporting to" not in rescue.text()
rescue.runs() and rescue.stop()
until(lambda: not own.runs(), 30)
say("the rescue:", rescue.text()[:900], "\nthe store's own exporter:", own.process.poll(), problems(own, 3))
verdict(
    bool(lacking) and not has_refused or not own.runs(),
    f"Kafka lacks {len(lacking)} of the {len(aside)} traces of rewound/1; the store's own exporter "
    f"{'runs' if own.runs() else 'has exited'}",
)
