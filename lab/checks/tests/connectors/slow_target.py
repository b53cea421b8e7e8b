"""An exporter has a backlog of `megabytes`, and its target takes `rate` bytes a second: Kafka by an ordinary producer quota, an OTLP
backend by its link (tc).
The backlog should be gone after megabytes / rate. The control has no such limit."""

import random
import re
import socket
import struct
import subprocess
import time
from pathlib import Path

from common import CONTROL, HOME, STORE, STREAMS, Backend, Kafka, etg, export_otlp, files, logged, start, up
from harness import ETG, field, give_up, new_trace, now, option, request, say, span, until, verdict

to, rate, megabytes, shares = option("to", "kafka"), option("rate", 100_000), option("megabytes", 8), option("shares", 1)
(file,) = files(1)
count = megabytes * 250
for _n in range(count):  # 4 kB that do not compress
    file.write(
        struct.pack(
            ">I",
            len(
                body := request(
                    [span(new_trace(), 1, error=True, extra=field(9, field(1, "body") + field(2, field(7, random.randbytes(3900)))))]
                )
            ),
        )
        + body
    )
up("--streams", STREAMS, "--input", "otlp-proto").wait(120) == 0 or give_up(logged())
if to == "kafka":
    kafka = Kafka()
    target = kafka.topic("out", 8)

    def text(it):
        return struct.pack(">h", len(it)) + it

    with socket.create_connection(
        ("127.0.0.1", kafka.ports[1])
    ) as it:  # as kafka-configs.sh --entity-type clients --entity-default --add-config producer_byte_rate=
        body = (
            struct.pack(">hhihii", 49, 0, 1, -1, 1, 1)
            + text(b"client-id")
            + struct.pack(">hi", -1, 1)
            + text(b"producer_byte_rate")
            + struct.pack(">d??", rate, False, False)
        )
        CONTROL or (it.sendall(struct.pack(">i", len(body)) + body), it.recv(99), time.sleep(2))
    exporter = start(ETG, "export", "kafka", "--store", STORE, "--to", target, "--shares", shares, log="exporter")

    def arrived():
        return len({it.key() for it in kafka.consume("out", 20)})

    def taken():
        return sum(it.stat().st_size for it in HOME.glob("broker-1/out-[0-9]*/*.log"))
else:
    backend = Backend()
    CONTROL or subprocess.run(
        f"""ip link set lo mtu 1500; tc qdisc add dev lo root handle 1: htb default 1 &&
        tc class add dev lo parent 1: classid 1:2 htb rate {8 * rate} &&
        tc qdisc add dev lo parent 1:2 bfifo limit {rate // 4} &&
        tc filter add dev lo parent 1: protocol ip u32 match ip dport {backend.port} 0xffff flowid 1:2""",
        shell=True,
        check=True,
    )
    exporter = export_otlp(backend.url, "--shares", shares)

    def arrived():
        return len(backend.ids())

    def taken():
        return int(re.search(r"lo: *(\d+)", Path("/proc/net/dev").read_text())[1])


needed, began = megabytes * 1e6 / rate, now()
while exporter.poll() is None and now() < began + 3 * needed + 30:
    until(lambda: exporter.poll() is not None, 30), say(arrived(), "traces,", taken() // 10**6, "MB taken")
say(logged("exporter"), etg("status")[1])
verdict(
    arrived() < count,
    f"after {now() - began:.0f} s, {arrived()} of {count} traces have arrived, which need {needed:.0f} s; "
    f"the target has taken {taken() / 1e6:.0f} MB for {megabytes}",
)
