"""Root reads a store that belongs to a service's user, with commands that need an index. They must work.

Root has never had an index before. With control=1 the store is root's own.
"""

import os
import subprocess

from common import CONTROL, HOME, STORE, STREAMS, etg, files, line, logged, start, up
from harness import ETG, free_port, give_up, listens, new_trace, say, until, verdict

os.environ.pop("XDG_CACHE_HOME", None)
os.environ["HOME"] = str(HOME / "root")
(HOME / "root").mkdir(0o700)
id = new_trace().hex()
files(1)[0].write(line(id, error=True))
up("--streams", STREAMS).wait(60) == 0 or give_up(logged())
CONTROL or subprocess.run(["chown", "-R", "65532:65532", STORE], check=True)

failed = []
for words in (["groups"], ["show", id], ["cat"], ["status"]):
    code, _, errors = etg(*words)
    code and failed.append(f"{words[0]}: {errors.strip()}")
port = free_port()
page = start(ETG, "query", "--store", STORE, "--listen", f"127.0.0.1:{port}", log="page")
until(lambda: page.poll() is not None, 4)
listens(port) or failed.append(f"query: {logged('page')}")
cache = HOME / "root/.cache"
cache.exists() and say("root's ~/.cache belongs to user", cache.stat().st_uid)
verdict(bool(failed), f"commands that fail: {failed}")
