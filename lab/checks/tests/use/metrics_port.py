"""A collector and an assembler start without `--metrics`, and then a receiver with the port that haproxy.cfg checks.

It must answer there. In the control the receiver starts first.
"""

import atexit
import subprocess
import time
import urllib.request

from files import CONTROL, STORE, etg
from harness import ETG, until, verdict

LISTS = ["--collectors", "127.0.0.1:7400", "--assemblers", "127.0.0.1:7401"]
ROLES = [
    ["collector", "--listen", "127.0.0.1:7400", "--no-tls"],
    ["assembler", "--listen", "127.0.0.1:7401", "--no-tls", "--id", "0", *LISTS],
    ["receiver", "--id", "0", "--listen-otlp", "127.0.0.1:4317", "--metrics", "0.0.0.0:7480"],
]


def is_receiver_there() -> bool:
    try:
        return b"etg_receiver_" in urllib.request.urlopen("http://127.0.0.1:7480/metrics", timeout=2).read()
    except OSError:
        return False


etg("init", "--request-log")
for role in ROLES[::-1] if CONTROL else ROLES:
    atexit.register(subprocess.Popen([ETG, *role, "--store", STORE]).kill)
    time.sleep(2)
is_there = until(is_receiver_there, 20)
verdict(not is_there, f"the receiver {'answers' if is_there else 'does not answer'} on port 7480")
