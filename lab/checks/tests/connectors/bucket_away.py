"""The S3 server loses its volume for `seconds`, and answers 404 NoSuchBucket. Then all is back, intact. In the control the server is
killed for that time instead.
what=cluster: the cluster should wait and go on. what=exporter: spans that were set aside should still be sent. what=cat: `etg cat`
should not end with 0 before the end."""

import os
import subprocess
import time

import common
from common import CONTROL, HOME, STREAMS, Backend, etg, export_otlp, files, line, logged, output, start, stop, up
from harness import CACHE, ETG, background, give_up, listens, new_trace, option, say, until, verdict

what = option("what", "cluster")
seconds = option("seconds", 8 if what == "cluster" else 15)
(HOME / "s3/traces").mkdir(parents=True)
os.environ.update(
    AWS_ENDPOINT="http://127.0.0.1:9000",
    AWS_ALLOW_HTTP="true",
    AWS_ACCESS_KEY_ID="madeup",
    AWS_SECRET_ACCESS_KEY="madeupsecret",
    AWS_REGION="us-east-1",
)
STORE = common.STORE = "s3://traces/shop"


def serve():
    global server
    server = start(
        CACHE / "versitygw",
        "--access",
        "madeup",
        "--secret",
        "madeupsecret",
        "--port",
        "127.0.0.1:9000",
        "--quiet",
        "posix",
        HOME / "s3",
        log="bucket",
    )
    until(lambda: listens(9000), 30)


def outage(meanwhile=lambda: time.sleep(seconds)):
    stop(server) if CONTROL else (HOME / "s3/traces").rename(HOME / "away")
    result = meanwhile()
    serve() if CONTROL else (HOME / "away").rename(HOME / "s3/traces")
    return result


serve()
(file,), sent = files(1), []
cluster = up("--streams", STREAMS, "--follow", "--reach-time", "2s", "--collectors", 2, "--assemblers", 2)


def write(name="op"):
    return (
        sent.append(id := new_trace().hex()),
        file.write(line(id, name, error=True, tags="&pad=" + "x" * 50_000 * (what == "cat"))),
        id,
    )[2]


background(lambda: [write() and time.sleep(0.02) for _ in iter(int, 1)])
until(lambda: time.sleep(1) or output(), 60) or give_up("no output")
if what == "cluster":
    for count in (1, 2, 3):
        outage()
        last = write()
        until(lambda last=last: time.sleep(1) or cluster.poll() is not None or last in output(), 90)
        if cluster.poll() is not None or last not in output():
            verdict(True, f"after outage {count}, `etg up` has exit code {cluster.poll()}: {logged(count=1)}\n{etg('status')[1][:400]}")
    verdict(False, "the cluster has gone on after three outages")
elif what == "exporter":
    is_picky = True
    backend = Backend(lambda _, spans: (400, b"", {}) if is_picky and any(it.name == "odd" for it in spans) else None)
    exporter, odd = export_otlp(backend.url), {write("odd") for _ in range(10)}
    until(lambda: any(it.is_file() for it in HOME.glob("s3/traces/shop/exports/*/set-aside/*")), 60) or give_up("nothing is set aside")
    stop(cluster), time.sleep(1.5)  # so that this case does not depend on the other
    outage()
    is_picky = False
    until(lambda: odd <= backend.ids() or exporter.poll() is not None, 130)
    say(logged("exporter", words=[""], count=5))
    verdict(
        not odd <= backend.ids(),
        f"{len(odd - backend.ids())} of 10 traces that were set aside have not been sent again; "
        f"the exporter's exit code is {exporter.poll()}",
    )
else:
    time.sleep(90), stop(cluster)
    count = len(output())
    cat = start(ETG, "cat", "--store", STORE, "--format", "otlp-json", stdout=subprocess.PIPE, log="cat")
    time.sleep(3)  # its reader is slow
    printed = outage(lambda: len(cat.communicate(timeout=100)[0].splitlines()))
    verdict(
        cat.returncode == 0 and printed < count,
        f"`etg cat` has printed {printed} of {count} traces, and ended with {cat.returncode}: {logged('cat', count=1)}",
    )
