"""OTLP traffic whose every span is recorded, the senders that carry it, and what backends must get of it."""

import heapq
import http.client
import itertools
import queue
import random
import time
from collections import defaultdict
from collections.abc import Callable, Sequence
from dataclasses import dataclass

from connectors.common import Backend
from harness import INTERNAL, SERVER, background, now, request, span, until
from opentelemetry.proto.trace.v1 import trace_pb2
from record import Record, Span, Trace

PAYMENTS = 'resource.attributes["team"] == "payments"'
# The value of the tenant's attribute, and the header that must name it.
TENANTS = {"production": "production", "staging": "staging", "eu|us": "eu%7Cus", "zürich ": "z%C3%BCrich%20", None: "none"}


def canonical(encoded: bytes) -> bytes:
    """A Collector gives a span without a status an empty one, so this does too."""
    decoded = trace_pb2.Span.FromString(encoded)
    decoded.status.SetInParent()
    return decoded.SerializeToString()


@dataclass
class Origin:
    """The resource of a span."""

    team: str
    tenant: str | None


class Traffic:
    """Traces of a root and two children, which go through random senders. Nothing announces a child, so only the wait for its sender
    keeps a trace whole. One failing trace in five gets a late span. With `slow_share`, that share of the healthy traces lasts 3 s, and
    half of those fail later."""

    def __init__(self, record: Record, senders: Sequence[Callable[[bytes], None]], slow_share: float = 0) -> None:
        self.record, self.senders, self.slow_share = record, senders, slow_share
        self.origins: dict[str, Origin] = {}
        self.encoded: dict[str, bytes] = {}
        self.slow: set[str] = set()
        self.late_due: list[tuple[float, int, Trace, bool]] = []
        self.batches: defaultdict[tuple[int, str, str | None], list[bytes]] = defaultdict(list)
        self.order = itertools.count()

    def add(self, it: Span, seconds: float = 0.001, extra: bytes = b"") -> None:
        root = it.trace.spans[0]
        it.start_micros -= int(seconds * 1e6) + random.randrange(1000) * 8
        origin = self.origins[it.id] = Origin(random.choice(["payments", "search", "search", "seats"]), random.choice(list(TENANTS)))
        parent, kind = (None, SERVER) if it is root else (bytes.fromhex(root.id), INTERNAL)
        start = (it.start_micros + 0.5) / 1e6
        ids = bytes.fromhex(it.trace.id), bytes.fromhex(it.id)
        self.encoded[it.id] = span(*ids, parent, it.name, kind, it.is_error, {}, start, seconds, extra)
        self.batches[random.randrange(len(self.senders)), origin.team, origin.tenant].append(self.encoded[it.id])

    def begin_trace(self, one_in: int) -> None:
        trace, error_at = self.record.new_trace(), random.randrange(3 * one_in)
        is_slow = error_at >= 3 and random.random() < self.slow_share
        for place in range(3):
            self.add(Span(trace, is_error=place == error_at), 3 if is_slow and place == 0 else 0.001)
        if is_slow:
            self.slow.add(trace.id)
        if is_slow or error_at < 3 and random.random() < 0.2:
            heapq.heappush(self.late_due, (now() + random.uniform(8, 25), next(self.order), trace, is_slow and random.random() < 0.5))

    def run(self, end: float, traces_a_tick: int = 40, one_in: int = 10) -> None:
        """Returns once the last late span is handed to its sender."""
        while now() < end or self.late_due:
            for _ in range(traces_a_tick if now() < end else 1):
                self.begin_trace(one_in) if now() < end else self.add(Span(self.record.new_trace()))
            while self.late_due and self.late_due[0][0] < now():
                _, _, trace, is_error = heapq.heappop(self.late_due)
                self.add(Span(trace, is_error=is_error, is_late=not is_error))
            self.flush()
            time.sleep(0.1)

    def flush(self) -> None:
        bodies = defaultdict[int, bytes](bytes)
        for (sender, team, tenant), spans in self.batches.items():
            resource = {"team": team, "host.name": f"host-{sender}"} | ({"deployment.environment.name": tenant} if tenant else {})
            bodies[sender] += request(spans, "shop", resource)
        self.batches.clear()
        for sender, body in bodies.items():
            self.senders[sender](body)

    def judge_backend(self, name: str, backend: Backend, owed: set[str], patience: float = 90) -> None:
        """The `backend` must get exactly the spans with the `owed` IDs, each unchanged and at least once."""

        def arrived() -> dict[str, bytes]:
            return {it.span_id.hex(): canonical(it.SerializeToString()) for spans in list(backend.spans.values()) for _, it in list(spans)}

        until(lambda: time.sleep(1) or owed <= arrived().keys(), patience)
        got = arrived()
        for trace in self.record.traces.values():
            ids = {it.id for it in trace.spans}
            if lacking := (ids & owed).difference(got):
                self.record.note(f"incomplete at {name}", trace.id, f"lacks {lacking}")
            if (got.keys() & ids) - owed:
                self.record.note(f"not meant for {name}", trace.id)
            if any(got[it] != canonical(self.encoded[it]) for it in got.keys() & ids):
                self.record.note(f"changed at {name}", trace.id)


def owed_by_route(traffic: Traffic, classes: str, has_condition: bool) -> set[str]:
    """The IDs of the spans that docs/forwarding.md gives an exporter of these `classes`, whose condition is `PAYMENTS`."""
    owed = set[str]()
    for kind in ["error", "sampled"] if classes == "all" else [classes]:
        for trace_id, rows in traffic.record.read(kind).items():
            if not has_condition or any(traffic.origins[it[2]].team == "payments" for it in rows):
                owed |= {it.id for it in traffic.record.traces[trace_id].spans}
    return owed


class Queue:
    """A sender as crates/senders describes it, with several requests in flight. It tries for 10 s, backs off, and moves to the next of
    its `addresses` after a failure."""

    def __init__(self, addresses: Callable[[], list[str]], workers: int = 4, backoff: float = 1) -> None:
        self.addresses, self.backoff, self.bodies = addresses, backoff, queue.Queue[bytes]()
        self.turn = random.randrange(100)
        self.on_acknowledged: Callable[[bytes], None] = lambda _: None
        for _ in range(workers):
            background(self.work)

    def __call__(self, body: bytes) -> None:
        self.bodies.put(body)

    def work(self) -> None:
        connection = None
        while body := self.bodies.get():
            taken = 1
            while taken < 100 and not self.bodies.empty():
                try:
                    body, taken = body + self.bodies.get_nowait(), taken + 1
                except queue.Empty:
                    break
            while True:
                turn, addresses = self.turn, self.addresses()
                connection = connection or http.client.HTTPConnection(addresses[turn % len(addresses)], timeout=9)
                try:
                    connection.request("POST", "/v1/traces", body, {"Content-Type": "application/x-protobuf"})
                    reply = connection.getresponse()
                    reply.read()
                    if reply.status == 200:
                        break
                except (OSError, http.client.HTTPException):
                    pass
                connection.close()
                connection, self.turn = None, max(self.turn, turn + 1)
                time.sleep(self.backoff * random.uniform(0.5, 1.5))
            self.on_acknowledged(body)
            for _ in range(taken):
                self.bodies.task_done()
