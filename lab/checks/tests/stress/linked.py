"""A failing job publishes 34,000 messages, and a batch consumer links to each at once. The trace is whole, and should be output unmarked
after about 7 s.

The control has 32,000."""

import time

from harness import CONSUMER, PRODUCER, SERVER, field, new_trace, now, request, span, until, verdict
from load import CONTROL, Run

run, trace = Run(), new_trace()


def link(number):
    return field(13, field(1, trace) + field(2, number.to_bytes(8, "big")))


tags, numbers = {"messaging.system": "kafka", "messaging.destination.name": "mails"}, range(2, 32002 if CONTROL else 34002)
for at in range(0, len(numbers), 2000):
    some = numbers[at : at + 2000]
    run.send(request([span(trace, it, 1, "publish", PRODUCER, False, tags) for it in some]))
    run.send(
        request(
            [
                span(new_trace(), 1, None, "process", CONSUMER, False, tags, extra=b"".join(map(link, some[n : n + 100])))
                for n in range(0, 2000, 100)
            ],
            "mailer",
        )
    )
run.send(request([span(trace, 1, None, "job", SERVER, True)]))
sent = now()


def read():
    return (time.sleep(1), run.counts("--id", trace.hex()))[1]


until(lambda: read()[0], 90)
wait, (out, marks) = now() - sent, read()
verdict(
    wait > 30 or bool(marks),
    f"{'output' if out else 'not output'} after {wait:.0f} s, spans {list(out.values())}, marks {list(marks)}; {run.canary.summary()}",
)
