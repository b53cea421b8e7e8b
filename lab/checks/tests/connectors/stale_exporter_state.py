"""case=token: the token is replaced while rolled back to 57fcce70, and the new release then gets the same token. The control replaces
it with the new release.
case=remade: the checkpoint topic is deleted to send everything again, and made anew by the operator. In the control the exporter
makes it."""

import time

import common
from common import CONTROL, STORE, Backend, Kafka, logged, output, start, stop, up_with_otlp
from harness import CACHE, ETG, give_up, new_trace, option, request, span, until, verdict

common.ETG = old = str(CACHE / "etg-57fcce70")
cluster, sender = up_with_otlp("--reach-time", "1s")
sender.deliver(request([span(new_trace(), error=True) for _ in range(100)]))
until(lambda: len(output()) == 100, 60) or give_up("no output")
if option("case", "token") == "token":
    backend, between = Backend(), ETG if CONTROL else old
    for program, token, *flags in [(ETG, 1), (between, 2, "--name", f"127.0.0.1-{backend.port}"), (between, 2), (ETG, 2)]:
        it = start(
            program,
            "export",
            "otlp",
            "--protocol",
            "http",
            "--store",
            STORE,
            "--to",
            backend.url,
            *flags,
            log="e",
            env={"OTEL_EXPORTER_OTLP_HEADERS": f"t={token}"},
        )
        time.sleep(5)
        code = it.poll()
        stop(it)
    verdict(code is not None, f"exit code {code} {logged('e')}")
kafka = Kafka()
url = kafka.topic("out", 4)
for count in (100, 200):
    it = start(ETG, "export", "kafka", "--store", STORE, "--to", url, log="e")
    until(lambda count=count: len(kafka.consume("out")) >= count, 30), time.sleep(5), stop(it)
    kafka.admin.delete_topics(["out-bookmarks"])["out-bookmarks"].result(), time.sleep(2)
    CONTROL or kafka.topic("out-bookmarks", cleanup_policy="compact")
verdict((count := len(kafka.consume("out"))) < 200, f"{count - 100} of 100 traces were sent again")
