"""`etg up` puts the secrets of notifications on its page's command line, and into nodes.json."""

import os
import subprocess
import time

from common import CONTROL, Webhook
from harness import SCRATCH, Up, option, verdict

SECRET, hook, case = "made-up-secret-0123456789", Webhook(), option("case", "webhook")
if CONTROL:
    os.environ["ETG_NOTIFY_WEBHOOK"], text = f"{hook.url}/hooks/{SECRET}", ""
elif case == "webhook":
    os.environ["CHAT_SECRET"], text = SECRET, f'notify-webhook = ["{hook.url}/hooks/${{env:CHAT_SECRET}}"]\n'
else:
    text = f'notify-alertmanager = ["{hook.url.replace("//", f"//etg:{SECRET}@")}"]\n'
(SCRATCH / "etg.toml").write_text(text)
(SCRATCH / "etg.toml").chmod(0o600)
up = Up(4317, "--config", str(SCRATCH / "etg.toml"))
if up.process.poll() is not None:
    verdict(SECRET in up.log.read_text(), "it is refused: " + up.log.read_text()[-200:])
time.sleep(2)
nodes = up.data / "run/nodes.json"
as_nobody = subprocess.run(["sh", "-c", "cat /proc/[0-9]*/cmdline"], capture_output=True, user=65534).stdout.decode()
places = [
    name
    for name, text in [
        ("a command line that another user reads", as_nobody),
        ("nodes.json", nodes.read_text()),
        ("the log", up.log.read_text()),
    ]
    if SECRET in text
]
verdict(bool(places), f"the secret, given in a file of mode 600 or a variable, is in: {places}")
