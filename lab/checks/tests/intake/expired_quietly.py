"""The receiver's certificate expires, and is renewed 40 s later. One sender keeps its connection, and delivers failing
roots. Another must connect anew, and retries their children every 3 s. Every trace must have both spans.
client=node|grpc is that sender's library. Control: it is Python's `ssl`, which sends an alert."""

import subprocess
import time
from pathlib import Path

from certificates import AUTHORITY, connect, install, issue, post, start_cluster
from cluster import names
from harness import SERVER, give_up, new_trace, now, option, request, say, sleep_until, span, until, verdict

NODE = """
const fs = require('fs'), headers = {'Content-Type': 'application/x-protobuf'};
const options = {method: 'POST', headers, ca: fs.readFileSync(process.argv[1])};
require('https').request('https://10.9.0.10:4317/v1/traces', options, it => process.exit(+(it.statusCode != 200)))
    .on('error', () => process.exitCode = 1).end(fs.readFileSync(0));
"""


def by_node(body):
    return subprocess.run(["node", "-e", NODE, AUTHORITY], input=body).returncode == 0


def by_grpc(body):
    import grpc

    with grpc.secure_channel("10.9.0.10:4317", grpc.ssl_channel_credentials(Path(AUTHORITY).read_bytes())) as channel:
        try:
            channel.unary_unary("/opentelemetry.proto.collector.trace.v1.TraceService/Export")(body, timeout=5)
        except grpc.RpcError:
            return False
    return True


def by_ssl(body):
    return post(connect(), body)


send = by_ssl if option("control", 0) else {"node": by_node, "grpc": by_grpc}[option("client", "node")]
install(issue(15))
expires_at = now() + 15
cluster = start_cluster()
seen, kept, traces = cluster.follow(), connect(), [new_trace() for _ in range(10)]
post(kept, request([span(new_trace())])) and send(request([span(new_trace())], "stock")) or give_up("nothing is taken")
sleep_until(expires_at + 2)
children = request([span(it, parent=1, name="child") for it in traces], "stock")
post(kept, request([span(it, id=1, name="root", kind=SERVER, error=True) for it in traces])) or give_up("no roots")
while now() < expires_at + 40:
    send(children) and give_up("the expired certificate was accepted")
    time.sleep(3)
say(cluster.status())
install(issue(3600))
until(lambda: time.sleep(3) or send(children), 60) or give_up("the new certificate is not served")
until(lambda: all(it.hex() in seen for it in traces), 120) or give_up("nothing is output")
output, marks = names(cluster)
partial = [it.hex() for it in traces if len(output[it.hex()]) < 2]
verdict(bool(partial), f"{len(partial)} of 10 traces are partial, {sum(it not in marks for it in partial)} unmarked")
