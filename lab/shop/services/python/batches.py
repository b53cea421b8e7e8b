"""Queues 40 orders, each in a trace of its own, and consumes them in two batches, of which the second fails.

It prints the ID of the failing consumer's trace, and then those of the orders in its batch.
"""

import contextlib

from opentelemetry import propagate, trace
from opentelemetry.trace import Link, SpanKind

BATCH_LENGTH = 20
QUEUE = {"messaging.system": "memory", "messaging.destination.name": "orders"}

tracer = trace.get_tracer("batches")


def produce() -> dict[str, str]:
    """Returns the headers of the message."""
    headers: dict[str, str] = {}
    with (
        tracer.start_as_current_span("POST /order", kind=SpanKind.SERVER),
        tracer.start_as_current_span("send orders", kind=SpanKind.PRODUCER, attributes=QUEUE),
    ):
        propagate.inject(headers)
    return headers


def consume(batch: list[dict[str, str]], fails: bool) -> None:
    producers = [trace.get_current_span(propagate.extract(headers)).get_span_context() for headers in batch]
    links = [Link(context) for context in producers]
    with tracer.start_as_current_span("process orders", kind=SpanKind.CONSUMER, attributes=QUEUE, links=links) as span:
        if fails:
            for context in [span.get_span_context(), *producers]:
                print(trace.format_trace_id(context.trace_id))
            raise ValueError("an order has no address")


if __name__ == "__main__":
    messages = [produce() for _ in range(2 * BATCH_LENGTH)]
    consume(messages[:BATCH_LENGTH], fails=False)
    with contextlib.suppress(ValueError):
        consume(messages[BATCH_LENGTH:], fails=True)
