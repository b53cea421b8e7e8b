"""`etg up` runs as another user, as under the Debian package's unit, and root gives one command to its store."""

import atexit
import shutil
import subprocess
import tempfile
from pathlib import Path

from harness import ETG, SERVER, Sender, listens, new_trace, option, request, span, until, verdict

CONTROL, CASE = option("control", 0), option("case", "umask")
home = Path(tempfile.mkdtemp())  # The scratch folder may be closed to other users.
atexit.register(shutil.rmtree, home, ignore_errors=True)
program, store = shutil.copy(ETG, home), home / "etg-data/store"
shutil.chown(home, "nobody")
AS_SERVICE = dict(user="nobody", group="nogroup", extra_groups=[], cwd=home, env={"TMPDIR": str(home), "XDG_CACHE_HOME": str(home)})


def start(*flags):
    service = subprocess.Popen([program, "up", *flags], **AS_SERVICE)
    until(lambda: service.poll() is not None or listens(4318), 60)
    return service


def command(umask, *words):
    """The control gives it as the service's user."""
    try:
        subprocess.run([program, *words, "--store", store], timeout=10, umask=umask, **(AS_SERVICE if CONTROL else {}))
    except subprocess.TimeoutExpired:
        pass


service, flags = start(), []
if CASE == "umask":
    command(0o027, "reconfigure", "--error-rule", "a=1")
else:
    command(0o022, "export", "otlp", "--to", "http://127.0.0.1:24110")
    flags = ["--forward-to", "http://127.0.0.1:24110"]
service.terminate(), service.wait()
service = start(*flags)
if service.poll() is not None:
    verdict(True, f"the service no longer starts: it exits with {service.returncode}")
trace = new_trace()
assert Sender(4318).deliver(request([span(trace, kind=SERVER, error=True)]), 30)
is_out = until(
    lambda: trace.hex() in subprocess.run([ETG, "cat", "--format", "lines", "--store", store], capture_output=True, text=True).stdout, 60
)
service.terminate(), service.wait()
verdict(not is_out, f"the service starts, and a failing trace is output: {is_out}")
