"""In an incident that goes on, the sender's receiver is paused beside an idle one. The alert must stay open. The control pauses nothing."""

import atexit
import os
import signal
import subprocess

from harness import ETG, background, give_up, listens, until, verdict
from query.common import CONTROL, ENV, Cluster, Page, Webhook
from shop import orders, send_live

hook = Webhook()
up = Cluster(4317)
idle = subprocess.Popen([ETG, "receiver", "--store", up.store, "--id", "1", "--listen-otlp", "127.0.0.1:4327"], env=ENV)
atexit.register(idle.kill)
until(lambda: listens(4327), 60) or give_up("the second receiver did not start")
Page(up.store, "--notify-webhook", hook.url)
background(send_live, up, 600, lambda second, start: orders(20, start) + orders(20 * (second >= 20), start, error=True))
until(lambda: hook.of("pay", "firing"), 120) or give_up("the alert did not fire", up.problems())
CONTROL or os.kill(up.nodes()["receiver"]["pid"], signal.SIGSTOP)
is_resolved = bool(until(lambda: hook.of("pay", "resolved"), 80))
verdict(is_resolved, f"the shop still fails, the notices are {[it[2] for it in hook.of('pay')]}, and the status is: {up.status()}")
