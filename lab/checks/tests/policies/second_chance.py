"""A trace that a rate limit has left out is judged again when it grows, although the `th` of others stands for it.

A burst of orders exceeds the limit. Each gets one more span, from a mailer, in the calm after that.
case=and: the limit is for the service `checkout`, and the file has an unrelated `and` of two attributes.
case=bare: the file has only `rate_limiting`.
In the control, the later spans belong to other traces.
"""

import time

from harness import SERVER, new_trace, option, request, span, verdict
from sampling import CONTROL, both, has, policy, send, settle, start, write_policies

limit = policy("rate_limiting", spans_per_second=400)
policies = {
    "and": [both(has("service.name", "checkout"), limit), both(has("tenant", "a"), has("plan", "gold"))],
    "bare": [limit],
}[option("case", "and")]
up, backend = start("--policies", write_policies(*policies))
traces = [new_trace() for _ in range(20_000)]
for at in range(0, len(traces), 400):
    send(up.port, request([span(it, 1, kind=SERVER) for it in traces[at : at + 400]], "checkout"))
    time.sleep(0.1)
time.sleep(15)
for at in range(0, len(traces), 40):
    later = [span(new_trace()) if CONTROL else span(it, 2, 1) for it in traces[at : at + 40]]
    send(up.port, request(later, "mailer"))
    time.sleep(0.16)
settle(up, backend)
count, estimate = backend.count(traces), backend.estimate(traces)
is_wrong = abs(estimate / len(traces) - 1) > 0.15
verdict(is_wrong, f"of {len(traces)} traces {count} are exported, and count as {estimate}")
