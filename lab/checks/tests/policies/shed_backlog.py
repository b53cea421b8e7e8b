"""`--keep-percent 100` at a steady 25,000 traces a second, an eighth of the rate from which anything may be shed. Then a node is paused.

pauses=A,B,..: seconds paused, running, paused and so on. The control has no fault.
"""

import os
import random
import signal
import subprocess
import time

from harness import ETG, SERVER, Sender, Up, attributes, background, field, give_up, now, option, say, sleep_until, span, verdict
from sampling import CONTROL, settle

RATE, PAUSES, NODE = option("rate", 25_000), [float(it) for it in option("pauses", "50").split(",")], option("node", "assembler")
up, sent = Up(4317, "--keep-percent", "100", "--assembler-memory", option("memory", "96MB")), 0
pid, sender, began = up.nodes()[NODE]["pid"], Sender(up.port, 60), now()


def fault():
    time.sleep(5)
    for number, seconds in enumerate(PAUSES):
        os.kill(pid, signal.SIGCONT if number % 2 else signal.SIGSTOP)
        time.sleep(seconds)
    os.kill(pid, signal.SIGCONT)


CONTROL or background(fault)
for tick in range(int(10 * (sum(PAUSES) + 15))):
    sleep_until(began + tick / 10)
    head, tail = field(2, span(b"T" * 16, 1, kind=SERVER)).split(b"T" * 16)
    spans = b"".join([head + random.randbytes(16) + tail for _ in range(RATE // 10)])
    sender.deliver(field(1, field(1, attributes(1, {"service.name": "shop"})) + field(2, spans))) or give_up("refused")
    sent += RATE // 10
say(f"sent {sent} in {now() - began:.0f} s")
settle(up)
cat = subprocess.Popen(
    [ETG, "cat", "--class", "sampled", "--format", "lines", "--store", up.store], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL
)
kept = sum(line == b"\n" for line in cat.stdout)
say(*[it for it in up.etg("status")[1].split("\n") if it.startswith("Sampled")])
verdict(kept < sent, f"{sent - kept} of {sent} acknowledged traces are not in the store")
