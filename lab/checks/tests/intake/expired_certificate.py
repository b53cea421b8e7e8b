"""The only receiver's certificate runs out, and is renewed later. Two real Collectors keep retrying.

The one on gRPC keeps its connection. The other is restarted, so it cannot connect until the renewal.
With all=1 the receiver is restarted too, so that nobody can connect.
No acknowledged span may be lost, and no trace may be partial (B2, B12, F1, F13, W10).
"""

import datetime
import json
import subprocess
import time

from balancers import TOKEN
from cluster import Cluster, names, sh
from harness import (
    CACHE,
    SCRATCH,
    SERVER,
    Sender,
    background,
    give_up,
    listens,
    new_trace,
    now,
    option,
    request,
    say,
    sleep_until,
    span,
    until,
    verdict,
)

TRACES, LOOKBACK, AWAY = 50, option("lookback", 30), option("away", 70)


def issue(seconds):
    """Puts a certificate in place that is valid for so long."""
    end = datetime.datetime.now(datetime.UTC) + datetime.timedelta(seconds=seconds)
    sh(
        f"cd {SCRATCH} && : > index && openssl ca -batch -config ca.cnf -cert ca.crt -keyfile ca.key -in tls.csr "
        f"-outdir . -notext -rand_serial -enddate {end:%y%m%d%H%M%SZ} -out new.crt 2>/dev/null && mv new.crt tls.crt"
    )


def start_otel(port, protocol):
    exporter = dict(
        endpoint=f"https://{receiver.ip}:4317",
        tls={"ca_file": f"{SCRATCH}/ca.crt"},
        timeout="3s",
        headers={"authorization": f"Bearer {TOKEN}"},
        retry_on_failure=dict(initial_interval="200ms", max_interval="1s", max_elapsed_time="1h"),
    )
    config = dict(
        receivers={"otlp": {"protocols": {"http": {"endpoint": f"127.0.0.1:{port}"}}}},
        exporters={protocol: exporter},
        service=dict(telemetry={"metrics": {"level": "none"}}, pipelines={"traces": dict(receivers=["otlp"], exporters=[protocol])}),
    )
    (SCRATCH / f"{port}.yaml").write_text(json.dumps(config))
    c.others.append(
        subprocess.Popen([CACHE / "check-otelcol", "--config", SCRATCH / f"{port}.yaml"], stderr=open(SCRATCH / "otel.log", "a"))
    )
    until(lambda: listens(port), 30) or give_up("no Collector")
    return c.others[-1]


def send(port, spans):
    Sender(port).post(request(spans, f"service{port}")) == 200 or give_up("a Collector refuses")


def other_traffic():
    while True:
        Sender(5000).post(request([span(new_trace(), kind=SERVER)], "service5000"))
        time.sleep(0.2)


new_key = "-newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes"
(SCRATCH / "token").write_text(TOKEN)
(SCRATCH / "ca.cnf").write_text(
    "[ca]\ndefault_ca=own\n[own]\ndatabase=index\nserial=serial\ndefault_md=sha256\n"
    "policy=any\n"
    "copy_extensions=copy\n[any]\ncommonName=supplied\n"
)
sh(
    f"cd {SCRATCH} && openssl req -x509 {new_key} -keyout ca.key -out ca.crt -subj /CN=authority 2>/dev/null && "
    f"openssl req {new_key} -keyout tls.key -out tls.csr -subj /CN=etg "
    "-addext subjectAltName=IP:10.9.0.10 2>/dev/null"
)
issue(3600 if option("control", 0) else 20)
expires_at = now() + 20
flags = ["--otlp-cert", SCRATCH / "tls.crt", "--otlp-key", SCRATCH / "tls.key", "--otlp-token-file", SCRATCH / "token"]
c = Cluster(1, 1, 1, settings=["--lookback", f"{LOOKBACK}s"], flags={"receiver": flags})
receiver = c.receivers[0]
start_otel(5000, "otlp_grpc")
second = start_otel(5001, "otlp_http")
background(other_traffic), send(5001, [span(new_trace(), kind=SERVER)])
sleep_until(expires_at + 2)
second.terminate(), second.wait(), start_otel(5001, "otlp_http")

failing_roots, failing_children = ([new_trace() for _ in range(TRACES)] for _ in range(2))
traces = failing_roots + failing_children
send(5000, [span(it, id=1, name="root", kind=SERVER, error=it in failing_roots) for it in traces])
if option("all", 0):
    time.sleep(1)
    receiver.kill(), c.start([receiver])
send(5001, [span(it, id=2, parent=1, name="child", error=it in failing_children) for it in traces])
time.sleep(AWAY)
say("ready:", receiver.is_ready(), "status:", c.etg("status")[1].decode()[:900], c.problems(2))
issue(3600)
until(lambda: time.sleep(1) or len(names(c)[0]) == len(traces), 150) or give_up("not all traces are out")
time.sleep(10)
(out, marks), (late, _) = names(c), names(c, "--late")
"Dropping data" in (SCRATCH / "otel.log").read_text() and give_up("a Collector has dropped a request")
partial = [id for id, spans in out.items() if len(spans) < 2]
lost = [id for id in partial if id not in late]
verdict(
    bool(partial),
    f"{len(partial)} of {len(traces)} traces are partial, "
    f"{sum(it not in marks for it in partial)} unmarked; "
    f"{len(lost)} have lost an acknowledged span",
)
