"""Behind the shipped HAProxy with `--failover 10s`, one of two receivers loses the bucket for `off` seconds, has it for `on`, and so on.
The other is healthy.
Default Collectors. Control: it loses the bucket for all that time. what=cut, pause or kill are other faults in the same rhythm."""

import signal
import time

from balancers import Rig
from harness import give_up, now, option, say, verdict

rig = Rig(
    "haproxy",
    option("senders", "grpc,grpc,grpc,grpc,http,http").split(","),
    bucket=1,
    rate=option("rate", 60),
    tick=option("tick", 0.5),
    settings=None if option("declared", 1) else [],
)
it, what = rig.cluster.receivers[0], option("what", "back")
time.sleep(15)
end = now() + option("away", 70)
while now() < end:
    {
        "bucket": lambda: it.drop("out tcp dport 7070"),
        "back": lambda: it.drop(f"in ip saddr != {rig.lb.ip}"),
        "cut": it.cut,
        "pause": lambda: it.signal(signal.SIGSTOP),
        "kill": it.kill,
    }[what]()
    time.sleep(end - now() if option("control", 0) else option("off", 3.0))
    it.drop(), it.cut(False), it.signal(signal.SIGCONT), it.is_running() or it.start(), time.sleep(option("on", 1.5))
say(rig.cluster.etg("status")[1].decode()[:900])
wrong = rig.check(settle=20)
rig.dropped and give_up("a Collector gave up")
verdict(bool(wrong), f"{wrong} of {len(rig.failing)} traces; the longest wait is {max(rig.waits.values()):.0f} s")
