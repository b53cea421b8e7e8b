"""`rate_limiting` of 100 spans a second, and a job of 3,000 spans every 5 s. The control has as many spans in traces of 5."""

from harness import new_trace, now, option, request, sleep_until, span, verdict
from sampling import CONTROL, Collector, policy, send, settle, start, write_policies

file, SIZE, ROUNDS = (
    write_policies(policy("rate_limiting", spans_per_second=100), decision_wait="5s"),
    5 if CONTROL else option("size", 3000),
    10,
)
(up, backend), collector, began = start("--policies", file), Collector(file), now()
for round in range(ROUNDS):
    sleep_until(began + 5 * round)
    send(
        [up.port, collector.port],
        request(
            [span(it, number + 1, 1 if number else None) for it in [new_trace() for _ in range(3000 // SIZE)] for number in range(SIZE)]
        ),
    )
settle(up, backend)
ours, theirs = [sum(it[1] for it in each.times) / (5 * ROUNDS) for each in (backend, collector.backend)]
verdict(ours > 200, f"at a limit of 100 spans a second, etg exports {ours:.0f} and the Collector {theirs:.0f}")
