"""A real Collector, with its defaults, sends many small requests to a receiver on a bucket with a long tail.

The Collector has only ten requests in flight, so slow acknowledgements let its queue grow although nothing has failed.
Half of each trace's spans go straight to the receiver, and none announces another. Every trace must be whole, and out within 10 s.
"""

import random
import time
from collections import ChainMap
from concurrent.futures import ThreadPoolExecutor

from bucket import STORE, start_bucket
from common import bare_up, blob, follow_bucket, h, start_collector

REQUESTS_PER_SECOND: int = h.option("requests", 50)
REQUEST_BYTES: int = h.option("bytes", 2000)
USES_GRPC = bool(h.option("grpc", 1))
SECONDS, CLIENTS, USUAL_DELAY = 60, 10, 0.03


def long_tail(*_: object) -> None:
    time.sleep(random.choices([USUAL_DELAY, 5 * USUAL_DELAY, USUAL_DELAY + 1], [94, 5, 1])[0])


def send(first_tick: int, began: float, collector_port: int, receiver_port: int) -> dict[str, float | None]:
    """Sends one client's share. Returns when each failing trace was sent, and None for each trace that the Collector has refused."""
    collector, traces = h.Sender(collector_port), dict[str, float | None]()
    for tick in range(first_tick, SECONDS * REQUESTS_PER_SECOND, CLIENTS):
        h.sleep_until(began + tick / REQUESTS_PER_SECOND)
        assert h.now() < began + tick / REQUESTS_PER_SECOND + 1.5, "the machine is too busy to keep the rate"
        trace = h.new_trace()
        if collector.post(h.request([h.span(trace, 1, extra=blob(REQUEST_BYTES))])) != 200:
            traces[trace.hex()] = None
        elif first_tick == 0:
            h.background(h.Sender(receiver_port).deliver, h.request([h.span(trace, 2, error=True)], "direct"))
            traces[trace.hex()] = h.now()
    return traces


def main() -> None:
    start_bucket(long_tail)
    up = bare_up("--store", STORE, "--collectors", "1", "--assemblers", "1")
    printed, collector, began = follow_bucket(up, STORE), start_collector(0, up.port, USES_GRPC), h.now()
    with ThreadPoolExecutor(CLIENTS) as clients:
        sent = ChainMap(*clients.map(lambda it: send(it, began, collector.port, up.port), range(CLIENTS)))
    traces = {it: at for it, at in sent.items() if at is not None}
    refused = len(sent) - len(traces)
    h.until(lambda: traces.keys() <= printed.keys(), 120)

    output, marked = up.output()
    partial = {it for it in traces if [len(spans) for spans in output.get(it, [])] != [2]}
    longest = max(printed.get(it, h.now()) - at for it, at in traces.items())
    h.verdict(
        bool(partial or refused) or longest > 10,
        f"of {len(traces)} traces, {len(partial)} are partial ({len(partial - marked)} unmarked), "
        f"the longest wait is {longest:.1f} s, and the Collector's full queue refused {refused} requests",
    )


main()
