"""Adds up the weights that `th` gives the traces at the backend, which must be about as many as were sent.

case=drop: keep everything, but drop 90% of the health checks. The control says the same with `and`.
case=not: `not` of a percentage. The control is the plain percentage.
case=salts: two percentages with different salts. The control has one salt.
case=limit: a percentage beside a rate limit. The control has the limit alone.
case=raised: `--keep-percent` is raised from 1 to 50 while traces flow. The control has 50 throughout.
"""

from harness import SERVER, background, new_trace, now, option, request, say, sleep_until, span, verdict
from sampling import CONTROL, both, drop, has, percent, policy, reconfigure, send, settle, start, write_policies

CASE, health, limit = option("case", "drop"), has("http.route", "/health"), policy("rate_limiting", spans_per_second=200)
trigger, control = {
    "drop": ([policy("always_sample"), drop(health, percent(90))], [both(health, percent(10))]),
    "not": ([policy("not", not_sub_policy=percent(90))], [percent(10)]),
    "salts": ([percent(10), percent(10, hash_salt="pepper")], [percent(10), percent(10)]),
    "limit": ([percent(10), limit], [limit]),
    "raised": ([percent(1, name="keep-percent")], [percent(50, name="keep-percent")]),
}[CASE]
up, backend = start("--policies", write_policies(*(control if CONTROL else trigger)))
traces, began = [], now()
for tick in range(150):
    sleep_until(began + tick / 10)
    traces += (new := [new_trace() for _ in range(200)])
    send(up.port, request([span(it, kind=SERVER, tags={"http.route": "/health"}) for it in new]))
    if tick == 99 and CASE == "raised":
        changing = background(reconfigure, up, "--keep-percent", "50")
settle(up, backend)
say("by second:", [backend.estimate(traces[at : at + 2000]) for at in range(0, len(traces), 2000)])
estimate = backend.estimate(traces)
verdict(
    abs(estimate / len(traces) - 1) > 0.15,
    f"{len(traces)} traces were sent and {backend.count(traces)} exported, which by `th` stand for {estimate}",
)
