"""Steady small traces, all sampled, on a disk that is several times what --retain-size and --log-size allow. Error traces take far less
than --retain-size, so none may go. Control: a tenth of a percent is sampled."""

import random
import shutil
import subprocess
import time

from harness import SCRATCH, SERVER, Canary, Sender, Up, background, new_trace, now, option, request, say, sleep_until, span, verdict

disk = SCRATCH / "disk"
disk.mkdir(exist_ok=True), subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={option('mb', 300)}m", "none", disk], check=True)
up = Up(
    4750,
    "--log-size",
    "60MB",
    "--lookback",
    "10s",
    "--hold",
    "5s",
    *(["--retain", "10s"] if option("age", 0) else ["--retain-size", "40MB", "--retain-sampled-size", "10MB"]),
    "--keep-percent",
    "0.1" if option("control", 0) else "100",
    folder=disk,
)
sender, first, refused = Sender(up.port), [], 0
for _ in range(20):
    first += [new_trace() for _ in range(10)]
    (
        sender.deliver(
            request([span(it, kind=SERVER, error=True, tags={"text": random.randbytes(50_000).hex()}) for it in first[-10:]], "first")
        ),
        time.sleep(0.4),
    )
canary, began = Canary(up), now()
template = span(b"@" * 16, kind=SERVER)
for n in range(option("seconds", 170) * 10):
    sleep_until(began + n / 10)
    template = span(b"@" * 16, kind=SERVER)[18:]
    refused += sender.post(request([b"\x0a\x10" + new_trace() + template for _ in range(option("rate", 15000) // 10)])) != 200
    n % 200 == 0 and background(
        lambda refused=refused: say(
            shutil.disk_usage(disk).used >> 20,
            "MiB;",
            " ".join(
                subprocess.run("du -sm store/* [!s]* | awk '$1>1'", shell=True, cwd=up.data, capture_output=True, text=True).stdout.split()
            ),
            refused,
            up.status()[:160],
        )
    )
canary.drain(15)
out = up.output()[0]
gone = sum(it.hex() not in out for it in first) * (not option("age", 0))
say(canary.summary(), up.problems())
verdict(
    bool(gone or refused),
    f"{gone} of 200 error traces (10 to 20 MB) are deleted, {refused} requests were refused, and the disk holds "
    f"{shutil.disk_usage(disk).used >> 20} MiB",
)
