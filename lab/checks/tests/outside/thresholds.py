"""Adds up the adjusted counts that `ot=th` gives the exported traces. That must come to about the number of traces that were sent."""

import os
import time

import yaml
from harness import SCRATCH, SERVER, Sender, Up, give_up, new_trace, now, option, request, sleep_until, span, verdict
from outside import IS_CONTROL, backend

SECONDS, PER_REQUEST, REQUESTS_PER_SECOND = 20, 200, 10


def draw(percent, salt=""):
    return {"name": f"draw{salt}", "type": "probabilistic", "probabilistic": {"sampling_percentage": percent, "hash_salt": salt}}


limit = {"name": "limit", "type": "rate_limiting", "rate_limiting": {"spans_per_second": 400}}
CASES = {  # with and without the trigger
    "limit": ([draw(10), limit], [limit]),
    "salts": ([draw(10, "a"), draw(10, "b")], [draw(10, "a"), {**draw(5, "a"), "name": "second"}]),
    "drop": (
        [{"name": "thin", "type": "drop", "drop": {"drop_sub_policy": [draw(90, "a")]}}, {"name": "all", "type": "always_sample"}],
        [draw(10)],
    ),
}
config = SCRATCH / "otelcol.yaml"
config.write_text(yaml.safe_dump({"processors": {"tail_sampling": {"policies": CASES[option("case", "limit")][IS_CONTROL]}}}))
spans = backend(6001)
os.environ["OTEL_EXPORTER_OTLP_PROTOCOL"] = "http/protobuf"
up, sender = Up(4317, "--policies", config, "--forward-to", "http://127.0.0.1:6001"), Sender(4317)
began, sent = now(), 0
for step in range(SECONDS * REQUESTS_PER_SECOND):
    sleep_until(began + step / REQUESTS_PER_SECOND)
    assert sender.deliver(request([span(new_trace(), kind=SERVER) for _ in range(PER_REQUEST)]))
    sent += PER_REQUEST
time.sleep(15)
while (count := len(spans)) != (time.sleep(4) or len(spans)):
    pass


def weight(state):
    pairs = [pair for member in state.split(",") if member.startswith("ot=") for pair in member[3:].split(";")]
    digits = next((it[3:] for it in pairs if it.startswith("th:")), "0")
    return 2**56 / (2**56 - int(digits.ljust(14, "0"), 16))


states = {it.trace_id: it.trace_state for it in spans}
states or give_up("nothing was forwarded", up.problems())
counted = sum(map(weight, states.values()))
verdict(
    abs(counted / sent - 1) > 0.15,
    f"{sent} traces were sent and {len(states)} exported, which a backend counts as {counted:.0f} ({counted / sent:.0%})",
)
