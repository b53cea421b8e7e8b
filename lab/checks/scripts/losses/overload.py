"""Real Collectors, with their defaults, offer twice what two receivers can write to their bucket, for a minute.

Every trace must be whole, and traces must be out within 10 s again a minute after the Collectors have caught up.
The spans of a trace go through different Collectors within 4 s, and none announces another.
With requests=3 the batches are so large that the Collectors' tries time out.
"""

import random
import threading
import time
from collections import defaultdict
from typing import Any

from bucket import STORE, start_bucket
from common import bare_up, blob, follow_bucket, h, start_collector

PORTS, COLLECTORS = (21000, 21010), 4
SLOT_BYTES_PER_SECOND = 250_000
REQUESTS_PER_SECOND: int = h.option("requests", 8)
OVERLOAD = (15.0, 75.0)


class Bandwidth:
    """Limits how fast the bucket takes each slot's segments. A hedged copy is answered with its original."""

    def __init__(self) -> None:
        self.lock, self.congested_at = threading.Lock(), 0.0
        self.free_at, self.done_at = defaultdict[str, float](float), dict[str, float]()

    def delay(self, method: str, key: str, body: bytes) -> None:
        if method != "PUT" or "segments/" not in key:
            return
        with self.lock:
            if key not in self.done_at:
                slot = key.rpartition("/")[0]
                self.free_at[slot] = self.done_at[key] = max(self.free_at[slot], h.now()) + len(body) / SLOT_BYTES_PER_SECOND
            if len(body) > SLOT_BYTES_PER_SECOND / 4:
                self.congested_at = h.now()
        h.sleep_until(self.done_at[key])


def send_traffic(senders: list[Any], bandwidth: Bandwidth) -> dict[str, float]:
    """Returns when each trace's last span was handed to a Collector."""
    due = defaultdict[tuple[int, int], list[tuple[bytes, int]]](list)
    traces, began, tick = dict[str, float](), h.now(), 0
    while (is_sending := h.now() < max(began + OVERLOAD[1], bandwidth.congested_at) + 80) or due:
        h.sleep_until(began + tick / REQUESTS_PER_SECOND)
        assert h.now() < began + tick / REQUESTS_PER_SECOND + 1.5, "the machine is too busy to keep the reach"
        trace = h.new_trace()
        for span in range(1, 5 if is_sending else 0):
            due[tick + random.randrange(4 * REQUESTS_PER_SECOND), random.randrange(COLLECTORS)].append((trace, span))
        load = 2 if OVERLOAD[0] <= h.now() - began < OVERLOAD[1] else 0.1
        size = int(load * len(PORTS) * SLOT_BYTES_PER_SECOND / COLLECTORS / REQUESTS_PER_SECOND)
        for number, sender in enumerate(senders):
            spans = [h.span(it, span, error=span == 1) for it, span in due.get((tick, number), [])]
            padding = h.span(h.new_trace(), extra=blob(int(size * (1.5 if number in (0, 3) else 0.5))))
            assert sender.post(h.request([*spans, padding], f"shop-{number}")) == 200, "a Collector refused a request"
            traces.update({it.hex(): h.now() for it, _ in due.pop((tick, number), [])})
        tick += 1
    return traces


def main() -> None:
    bandwidth = Bandwidth()
    start_bucket(bandwidth.delay)
    up = bare_up("--listen-otlp", f"127.0.0.1:{PORTS[1]}", "--store", STORE, "--collectors", "1", "--assemblers", "1")
    printed = follow_bucket(up, STORE)
    traces = send_traffic([start_collector(it, PORTS[it % 2], it < COLLECTORS // 2) for it in range(COLLECTORS)], bandwidth)
    h.until(lambda: traces.keys() <= printed.keys(), 120)
    time.sleep(2)

    logs = "".join(it.read_text() for it in h.SCRATCH.glob("otelcol-*.log"))
    assert "ropping data" not in logs, "a Collector has dropped spans"
    output, marked = up.output()
    partial = [it for it in traces if [len(spans) for spans in output.get(it, [])] != [4]]
    waits = {it: printed.get(it, h.now()) - at for it, at in traces.items()}
    late_until = max((at for it, at in traces.items() if waits[it] > 10), default=0)
    assert max(waits.values()) > 20, "the receivers were not overloaded"
    h.verdict(
        bool(partial) or late_until > bandwidth.congested_at + 60,
        f"of {len(traces)} traces, {len(partial)} are partial ({len(set(partial) - marked)} unmarked), "
        f"after {logs.count('Will retry')} retries; the longest wait is {max(waits.values()):.0f} s, "
        f"and none is late from {late_until - bandwidth.congested_at:.0f} s after catching up",
    )


main()
