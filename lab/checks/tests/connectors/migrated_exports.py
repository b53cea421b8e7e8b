"""A store of version 5 with late records was partly exported, and is migrated. The export goes on, and the tenant must have every span.
case=tenant: the first exporter of the new store is for another tenant of the host, without --name. It must be refused, or
get everything.
case=same, the control: it is for the same tenant."""

import time

import common
from common import CONTROL, HOME, STORE, Backend, etg, export_otlp, logged, stop, up_with_otlp
from harness import CACHE, ETG, give_up, new_trace, option, request, say, span, until, verdict

old, case, sent = str(CACHE / "etg-bfd119b"), "same" if CONTROL else option("case", "tenant"), set()
backend, tenant = Backend(), lambda it: {"OTEL_EXPORTER_OTLP_HEADERS": f"X-Scope-OrgID={it}"}
common.ETG, common.STORE = old, str(HOME / "old")
cluster, sender = up_with_otlp("--reach-time", "1s")
exporter, traces = export_otlp(backend.url, "--request-size", "2kB", env=tenant("a")), []
for turn in range(60):
    traces.append([new_trace() for _ in range(10)])
    spans = [(it, 1, None) for it in traces[-1]] + [(it, 2, 1) for ids in traces[-26:-25] for it in ids]
    sender.deliver(request([span(*it, error=it[1] == 1) for it in spans])) and sent.update(it[:2] for it in spans)
    turn == 50 and stop(exporter)
    time.sleep(0.2)
time.sleep(5)
cluster.terminate(), cluster.wait()


def got(it):
    return {(span.trace_id, int.from_bytes(span.span_id, "big")) for _, span in backend.spans[it]}


got("a") or give_up("nothing was exported", logged("exporter"))
common.ETG, common.STORE = ETG, STORE
say(etg("migrate", "--from", HOME / "old"))
it = "b" if case == "tenant" else "a"
exporter = export_otlp(backend.url, env=tenant(it), log="new")
until(lambda: sent <= got(it) or exporter.poll(), 20)
say(logged("new", [""]))
verdict(
    bool(sent - got(it)) and not exporter.poll(),
    f"tenant {it} lacks {len(sent - got(it))} of {len(sent)} spans; exit code {exporter.poll()}",
)
