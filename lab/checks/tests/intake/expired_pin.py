"""A burst stops the log. A real Collector, whose max_elapsed_time is the declared patience, has the errors of 100 traces in its queue.
Their roots are acknowledged. Its time counts from a request's first try, so its queue outlives the patience. The operator then gives
more room. Control: before the pin expires."""

import atexit
import json
import random
import subprocess
import time

from harness import CACHE, SCRATCH, SERVER, Sender, Up, give_up, listens, new_trace, now, option, request, say, span, until, verdict

up = Up(4750, "--log-size", "4MB", "--lookback", "20s", "--hold", "10s", "--sender-patience", f"{option('patience', 60)}s")
config = dict(
    receivers={"otlp": {"protocols": {"http": {"endpoint": "127.0.0.1:5000"}}}},
    exporters={
        "otlp_http": dict(
            endpoint="http://127.0.0.1:4750",
            timeout="3s",
            retry_on_failure=dict(initial_interval="200ms", max_interval="1s", max_elapsed_time=f"{option('patience', 60)}s"),
            sending_queue={"block_on_overflow": True},
        )
    },
    service=dict(telemetry={"metrics": {"level": "none"}}, pipelines={"traces": dict(receivers=["otlp"], exporters=["otlp_http"])}),
)
(SCRATCH / "c.yaml").write_text(json.dumps(config))
otel = subprocess.Popen([CACHE / "check-otelcol", "--config", SCRATCH / "c.yaml"], stderr=open(SCRATCH / "c.log", "w"))
atexit.register(otel.kill), until(lambda: listens(5000), 30)
sender, traces = Sender(up.port), [new_trace() for _ in range(100)]
for _ in range(16):
    sender.post(request([span(new_trace())])), time.sleep(0.5)
sender.deliver(request([span(it, id=1, name="root", kind=SERVER) for it in traces], "front")) or give_up("refused")
errors = [request([span(it, parent=1, name="error", error=True, tags={"text": random.randbytes(2000).hex()})], "stock") for it in traces]
for size in [50_000, 5_000, 500, 50]:
    while sender.post(request([span(new_trace(), tags={"text": random.randbytes(size).hex()})])) == 200:
        pass
full_at, local = now(), Sender(5000)
for _n in range(option("burst", 100)):
    local.post(request([span(new_trace(), tags={"text": random.randbytes(50_000).hex()})]))
all(local.post(it) == 200 for it in errors) or give_up("the Collector refused")
while now() < full_at + (40 if option("control", 0) else option("patience", 60) + 70):
    time.sleep(10), say(up.status()[:150])
say(up.etg("status")[1][:700])
up.process.terminate(), up.process.wait()
up.flags = ("--log-size", "400MB", *up.flags[2:])
up.start()
until(lambda: time.sleep(2) or len(up.output()[0]) >= 100, 130), time.sleep(10)
(out, marks), (late, _) = up.output(), up.output("--late")
lost = [id for id in out if "root" not in sum(out[id] + late.get(id, []), [])]
say(up.etg("cat")[2][:300])
out or give_up("no output", up.status())
verdict(
    bool(lost),
    f"{len(out)} of 100 traces are out. {len(lost)} have lost their acknowledged root, and {len(set(lost) - marks)} of those have no mark",
)
