"""A rotated file is copied under a rotated name, and each of its lines must still be output once.

how=renamecopy   logrotate renames a file of 200 MB, has the writer open a new one, copies the first and deletes it
how=backup       an operator copies `app.log.1` to `app.log.20270131`
"""

import shutil
import subprocess
import time

from connectors.common import CONTROL, HOME, STREAMS, logged, up
from harness import option, say
from record import Record, Span, Trace

HOW, LIVE = option("how", "renamecopy"), STREAMS / "app.log"
STREAMS.mkdir()
LIVE.touch()
up("--streams", STREAMS, "--follow", "--reach-time", "2s")
record = Record()
record.follow()
with LIVE.open("ab") as file:
    file.write(b"".join(Span(record.new_trace(), is_error=True).line() for _ in range(50)))
    for _ in range(2000 if HOW == "renamecopy" else 0):
        file.write(Span(Trace(), name="x" * 100_000).line())
record.await_output(30)
mode = "renamecopy" if HOW == "renamecopy" and not CONTROL else "create"
writer_moves_on = f"echo '{Span(Trace()).line().decode().strip()}' >> {LIVE}; sleep 1"
(HOME / "rotate.conf").write_text(f"{LIVE} {{\nsu root root\nrotate 5\n{mode}\npostrotate\n{writer_moves_on}\nendscript\n}}\n")
subprocess.run(["logrotate", "--force", "--state", HOME / "rotate.state", HOME / "rotate.conf"], check=True)
if HOW == "backup" and not CONTROL:
    shutil.copy(f"{LIVE}.1", f"{LIVE}.20270131")
time.sleep(15)
say(logged())
record.judge_store()
record.conclude()
