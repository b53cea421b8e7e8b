"""Hundreds of steady SDKs, of which no request is late or lost. Another service's traces must be out in time, and unmarked.

`loss` is how many of 10,000 packets from the fleet are dropped, and `cut` for how many tenths of a second all are, once.
With `balanced=1` the receiver keeps retiring their connections.
Control: nothing is dropped."""

import asyncio
import random
import time

from clients import connect, judge_healthy_service
from cluster import HUB, Cluster, sh
from harness import background, new_trace, option, request, span

FLEET = "10.9.0.2"
cluster = Cluster(1, settings=["--balanced"] * option("balanced", 0))
receiver = cluster.receivers[0]
sh(f"ip addr add {FLEET}/24 dev hub")


async def sdk(number):
    await asyncio.sleep(random.uniform(0, 4))
    writer = None
    while True:
        if writer is None:
            reader, writer = await asyncio.open_connection(receiver.ip, 4317, local_addr=(FLEET, 0))
        body = request([span(new_trace())], f"pod{number}")
        head = f"POST /v1/traces HTTP/1.1\r\nHost: etg\r\nContent-Type: application/x-protobuf\r\nContent-Length: {len(body)}\r\n\r\n"
        writer.write(head.encode() + body)
        if b"connection: close" in (await reader.readuntil(b"\r\n\r\n")).lower():
            writer.close()
            writer = None
        await asyncio.sleep(4)


async def fleet():
    await asyncio.gather(*map(sdk, range(option("senders", 500))))


def drop_packets():
    if loss := option("loss", 0):
        receiver.drop(f"in ip saddr {FLEET} numgen random mod 10000 < {loss}")
    if tenths := option("cut", 0):
        time.sleep(10)
        receiver.drop(f"in ip saddr {FLEET}")
        time.sleep(tenths / 10)
        receiver.drop()


background(lambda: asyncio.run(fleet()))
time.sleep(28)
option("control", 0) or background(drop_packets)
judge_healthy_service(cluster, connect(receiver, HUB), option("seconds", 48), limit=option("limit", 10))
