"""Two exporters send one store to two tenants of one backend, which differ by a header. They have no --name, and are started before the
first trace.

Either one of them is refused, or each tenant must get every trace. With shares=1, tenant b is away while retention runs.
With control=1 they have names."""

import random
import time

from common import CONTROL, Backend, etg, export_otlp, logged, up_with_otlp
from harness import SERVER, new_trace, now, option, request, say, span, until, verdict

shares, is_away, sent = option("shares", 1), False, set()
backend = Backend(lambda handler, _: (503, b"", {"Retry-After": "45"}) if is_away and handler.headers["X-Scope-OrgID"] == "b" else None)
cluster, sender = up_with_otlp("--reach-time", "1s", *["--retain-size", "1MB"] * (shares == 1))


def run(it):
    return export_otlp(
        backend.url, "--shares", shares, *["--name", it] * CONTROL, log=it, env={"OTEL_EXPORTER_OTLP_HEADERS": f"X-Scope-OrgID={it}"}
    )


exporters = [run("a"), run("b")]
time.sleep(8)
is_away, end = shares == 1, now() + (40 if shares == 1 else 10)
while now() < end:
    ids = [new_trace() for _ in range(20)]
    sender.deliver(request([span(it, kind=SERVER, error=True, tags={"body": random.randbytes(1000).hex()}) for it in ids])) and sent.update(
        it.hex() for it in ids
    )
    time.sleep(0.1)
is_away = False
if any(it.poll() for it in exporters):
    verdict(False, "one is refused: " + logged("a") + logged("b"))
until(lambda: time.sleep(1) or all(sent <= backend.ids(it) for it in "ab"), 70 if shares == 1 else 30)
missing = {it: len(sent - backend.ids(it)) for it in "ab"}
say("logs:", logged("a", ["ERROR", "error:"]), logged("b", ["ERROR", "error:"]))
say("status:", [it for it in etg("status")[1].split("\n") if "otlp-" in it or "✓" in it])
verdict(
    any(missing.values()),
    f"of {len(sent)} traces, the tenants lack {missing}; the exporters' exit codes are {[it.poll() for it in exporters]}",
)
