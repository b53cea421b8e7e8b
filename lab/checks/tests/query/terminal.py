"""`etg groups --json` passes a span's C1 escape sequences to the terminal."""

import os
import pty
import subprocess

from common import CONTROL, ENV, finished_store
from harness import ETG, SERVER, give_up, new_trace, request, span, verdict

SEQUENCE = "\u009b2J\u009d0;title\u009c"  # CSI 2 J clears the screen, and OSC 0 sets the title.
store = finished_store([request([span(new_trace(), kind=SERVER, error="no user " + SEQUENCE)])])
master, slave = pty.openpty()
process = subprocess.Popen([ETG, "groups", "--store", store, *([] if CONTROL else ["--json"])], stdout=slave, env=ENV)
os.close(slave)
shown = b""
try:
    while more := os.read(master, 65536):
        shown += more
except OSError:
    pass
b"no user" in shown or give_up(shown)
verdict("\u009b".encode() in shown, f"the terminal gets {shown[shown.index(b'no user') :][:44]!r}")
