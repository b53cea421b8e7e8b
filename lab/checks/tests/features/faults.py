"""Random faults of the nodes that one `etg up` runs."""

import contextlib
import os
import random
import signal
import time
from collections.abc import Callable, Iterable

from connectors import common
from connectors.common import logged, nodes, stop, up
from harness import CACHE, ETG, now, option, say, verdict

RELEASE = option("release", "")
SEED = option("seed", 0) or random.randrange(1, 10**9)
say(f"seed={SEED}")
dice = random.Random(SEED)


def send_signal(pids: Iterable[int], number: int) -> None:
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)


def pause(pids: list[int], seconds: float) -> None:
    send_signal(pids, signal.SIGSTOP)
    time.sleep(seconds)
    send_signal(pids, signal.SIGCONT)


class Cluster:
    """`etg up`, which restarts each node that is killed. With `release=COMMIT` it runs that release until its first outage."""

    def __init__(self, *flags: object) -> None:
        self.flags, common.ETG = flags, CACHE / f"etg-{RELEASE}" if RELEASE else ETG
        self.process = up(*flags)
        common.ETG = ETG

    def outage(self, meanwhile: Callable[[], object]) -> None:
        stop(self.process)
        meanwhile()
        self.process = up(*self.flags, must_start=False)
        if self.process.poll():
            verdict(True, f"the cluster did not start again: {logged(count=1)}")

    def random_fault(self, roles: list[str]) -> None:
        role, how, seconds = dice.choice(roles), dice.choice(["kill", "kill", "pause", "pause", "outage"]), dice.uniform(1, 8)
        pids = [it["pid"] for it in nodes() if it["role"] == role]
        pids = pids if dice.random() < 0.3 else [dice.choice(pids)]
        say(f"{how} of {'everything' if how == 'outage' else f'{len(pids)} {role}'}, {seconds:.1f} s")
        if how == "kill":
            send_signal(pids, signal.SIGKILL)
        elif how == "pause":
            pause(pids, seconds)
        else:
            self.outage(lambda: time.sleep(seconds))

    def chaos(self, end: float, roles: list[str]) -> None:
        while now() < end and self.process.poll() is None:
            time.sleep(dice.uniform(1, 5))
            self.random_fault(roles)
