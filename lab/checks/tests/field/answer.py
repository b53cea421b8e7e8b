"""A backend takes none of 20 error traces, and answers 200 with the body `form=NAME` of forms.py. The exporter must not count that as a
delivery."""

import subprocess

from backend import as_json, serve, spans_of
from forms import ANSWERS
from harness import ETG, SCRATCH, give_up, option, verdict

make, sent = ANSWERS[option("form", "")], []
serve(7318, lambda body: sent.extend(spans_of(body)) or make(not option("control", 0), len(spans_of(body))))
(SCRATCH / "streams").mkdir()
(SCRATCH / "streams/a.log").write_bytes(as_json([[{"error": "failed"}]] * 20) + b"\n")
store = ["--store", SCRATCH / "store"]
subprocess.run(
    [
        ETG,
        "up",
        "--streams",
        SCRATCH / "streams",
        "--input",
        "otlp-json",
        "--collectors",
        "1",
        "--assemblers",
        "1",
        "--run-dir",
        SCRATCH / "run",
        *store,
    ],
    capture_output=True,
    check=True,
)
done = subprocess.run(
    [ETG, "export", "otlp", "--to", "http://127.0.0.1:7318", "--timeout", "3s", *store], capture_output=True, text=True, timeout=200
)
sent or give_up("nothing was sent:", done.stderr)
verdict(
    done.returncode == 0,
    f"the backend took 0 of 20 spans, and the exporter exits with {done.returncode} after: {done.stderr.splitlines()[-1]}",
)
