"""Sends the failing span `form=NAME` of forms.py through `--redact-matches`, and looks for its secret in what is stored."""

import json

from backend import JSON
from forms import REDACTIONS
from harness import Sender, Up, give_up, option, until, verdict

patterns, body, secret = REDACTIONS[option("form", "")](not option("control", 0))
up = Up(4318, *(f"--redact-matches={it}" for it in patterns))
Sender(up.port).post(body, JSON if body.startswith(b"{") else {}) == 200 or give_up("the span is refused", up.problems())
stored = until(lambda: up.etg("cat", "--format", "otlp-json")[1], 40) or give_up("nothing is output")
spans = [it for resource in json.loads(stored)["resourceSpans"] for scope in resource["scopeSpans"] for it in scope["spans"]]
text = json.dumps(
    [
        [it.get(key) for key in ("name", "attributes", "status")] + [event.get("attributes") for event in it.get("events", [])]
        for it in spans
    ],
    ensure_ascii=False,
)
verdict(secret in text, f"{secret} is {'stored' if secret in text else 'masked'}: {text}")
