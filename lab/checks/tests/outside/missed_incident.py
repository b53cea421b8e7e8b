"""Incidents begin and end while nobody can be told. Alertmanager's receiver must hear of them afterwards. In the control they are still
going on.

case=restart  `etg query` is stopped meanwhile
case=down     Alertmanager is down meanwhile, and since before an earlier incident"""

import json
import time

import yaml
from harness import CACHE, ETG, SCRATCH, SERVER, Sender, Up, give_up, listens, new_trace, now, option, request, say, span, until, verdict
from outside import IS_CONTROL, program, serve, start

SERVICES, told, case = [f"service-{it}" for it in range(8)], [], option("case", "restart")
serve(6002, lambda _, body: (told.extend(json.loads(body)["alerts"]), (200, {}, b""))[1])
config = SCRATCH / "alertmanager.yml"
config.write_text(
    yaml.safe_dump(
        {  # the route has its default times
            "route": {"receiver": "pager", "group_by": ["alertname", "service"]},
            "receivers": [{"name": "pager", "webhook_configs": [{"url": "http://127.0.0.1:6002", "send_resolved": True}]}],
        }
    )
)
up, sender = Up(4317), Sender(4317)


def start_query():
    return start(
        "query",
        ETG,
        "query",
        "--store",
        up.store,
        "--listen",
        "127.0.0.1:7000",
        "--index",
        SCRATCH / "index",
        "--notify-alertmanager",
        "http://127.0.0.1:9093",
    )


def start_alertmanager():
    # Debian's build looks for its templates in /usr/share.
    start(
        "alertmanager",
        "unshare",
        "--mount",
        "sh",
        "-c",
        'mount --bind "$0" /usr/share && exec "$@"',
        CACHE / "outside/usr/share",
        program("prometheus-alertmanager"),
        "--config.file",
        config,
        "--storage.path",
        SCRATCH / "data",
        "--web.listen-address=127.0.0.1:9093",
        "--cluster.listen-address=",
    )
    until(lambda: listens(9093), 20) or give_up("Alertmanager did not start:", (SCRATCH / "alertmanager.log").read_text()[-600:])


def traffic(seconds, failing):
    deadline = now() + seconds
    while now() < deadline:
        for service in ["earlier", *SERVICES]:
            assert sender.deliver(request([span(new_trace(), kind=SERVER, error=service in failing) for _ in range(5)], service))
        time.sleep(0.5)


query = start_query()
case == "restart" and start_alertmanager()
traffic(15, [])
case == "down" and traffic(20, ["earlier"])
case == "restart" and query.terminate()
traffic(35, SERVICES)
IS_CONTROL or traffic(50, [])
start_query() if case == "restart" else start_alertmanager()
traffic(50, [])
log = (SCRATCH / "query.log").read_text()
log.count("that this is firing") >= len(SERVICES) or give_up("etg has not sent its notices:", log[-600:])
say(
    f"etg has sent {log.count('that this is firing')} notices of a start, and {log.count('that this is resolved')} of an end; "
    f"status: {up.status()}"
)
paged = {it["labels"].get("service") for it in told} & set(SERVICES)
verdict(len(paged) < len(SERVICES), f"{len(SERVICES)} services failed for 35 s, and Alertmanager's receiver has heard of {len(paged)}")
