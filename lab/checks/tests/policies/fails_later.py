"""A job that a policy keeps sends a span a second, and fails after 33 s. The lookback and the hold are scaled down to 20 s and 8 s.

case=held: the policy matches its 16th span, so it is still held as a sampled trace when it fails.
case=out: the policy matches its first span, so it is out by then. In the control of either, it does not fail.
defaults=1 leaves the times as they are, and takes eight minutes: the policy matches after 150 s, and the job fails after 400 s.
"""

import time

from harness import give_up, new_trace, option, request, span, until, verdict
from sampling import CONTROL, has, send, settle, start, write_policies

DEFAULTS, trace = option("defaults", 0), new_trace()
MATCHED, SPANS = 1 if option("case", "held") == "out" else 150 if DEFAULTS else 16, 400 if DEFAULTS else 33
up, backend = start("--policies", write_policies(has("keep", "yes")), *([] if DEFAULTS else ["--lookback", "20s", "--hold", "8s"]))
for number in range(1, SPANS + 1):
    send(
        up.port,
        request(
            [
                span(
                    trace,
                    number,
                    number - 1 or None,
                    error=number == SPANS and not CONTROL,
                    tags={"keep": "yes"} if number == MATCHED else {},
                )
            ]
        ),
    )
    time.sleep(1)


def count(kind):
    return sum(len(it) for late in ([], ["--late"]) for it in up.output("--class", kind, *late)[0].get(trace.hex(), []))


until(lambda: count("sampled" if CONTROL else "error") or time.sleep(0.5), 120) or give_up("it is not out")
settle(up, backend)
errors, sampled = count("error"), count("sampled")
verdict(
    (sampled if CONTROL else errors) < SPANS,
    f"of {SPANS} spans, the error trace has {errors}, the class sampled {sampled} and the backend {len(backend.spans[trace])}",
)
