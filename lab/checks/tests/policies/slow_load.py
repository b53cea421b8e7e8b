"""Error traces' waits and the assembler's memory with --keep-slower-than under load, and after its kill."""

import os
import random
import signal

from harness import SERVER, Canary, Sender, Up, attributes, field, now, option, say, sleep_until, span, verdict
from sampling import CONTROL

RATE, T = option("rate", 50000), option("seconds", 150)
up = Up(4317, *([] if CONTROL else ["--keep-slower-than", "2s"]), "--assembler-memory", "64MiB", "--memory", "64MiB")
canary, sender, began = Canary(up), Sender(up.port, 60), now()
for tick in range(10 * (T + 20)):
    sleep_until(began + tick / 10)
    if tick == 10 * T:
        say(canary.summary(), up.usage())
        at = now()
        for role in ("assembler", "collector"):
            os.kill(up.nodes()[role]["pid"], signal.SIGKILL)
    head, tail = field(2, span(b"T" * 16, 1, kind=SERVER)).split(b"T" * 16)
    sender.deliver(
        field(
            1,
            field(1, attributes(1, {"service.name": "shop"}))
            + field(2, b"".join([head + random.randbytes(16) + tail for _ in range(RATE // 10)])),
        )
    )
canary.drain(60)
say(up.usage(), up.problems(4))
verdict(canary.waits()[-1] > 15, canary.summary(at - 7))
