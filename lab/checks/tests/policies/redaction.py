"""Values that the flags name reach the store and the backend.

case=number: the manual's own pattern, and a card number that is an integer attribute. The control sends it as text.
case=wildcard: `--redact 'db.query.*'` and `'url.*'`, and the old names of those attributes. The control names the keys in full.
case=renamed: `--redact url.query`, and an SDK that still calls that `http.target`. The control names that too.
case=overlap: a pattern for phone numbers stands before one for cards. The control has it last.
case=empty: a pattern that can match nothing stands before another. The control has it last.
"""

import json
import time

from harness import SERVER, Up, give_up, new_trace, option, request, span, until, verdict
from sampling import CONTROL, send

CASE, CARD = option("case", "number"), 4111111111234567


def matches(*patterns):
    return [word for it in (patterns[::-1] if CONTROL else patterns) for word in ("--redact-matches", it)]


flags, tags, secrets = {
    "number": (matches("[0-9]{16}"), {"card.number": str(CARD) if CONTROL else CARD}, [str(CARD)]),
    "wildcard": (
        ["--redact", "db.query.text" if CONTROL else "db.query.*", "--redact", "url.full" if CONTROL else "url.*"],
        {
            "db.statement": "SELECT 'ann@example.com'",
            "db.query.text": "SELECT 'bob@example.com'",
            "http.url": "https://shop/?token=hunter2",
        },
        ["ann@", "bob@", "hunter2"],
    ),
    "renamed": (
        ["--redact", "url.query", *["--redact", "http.target"] * CONTROL],
        {"url.query": "token=hunter2", "http.target": "/reset?token=hunter2"},
        ["hunter2"],
    ),
    "overlap": (matches("[0-9]{10}", "[0-9]{16}"), {"note": f"paid by {CARD}."}, ["234567"]),
    "empty": (matches("[0-9]*", r"[\w.]+@[\w.]+"), {"to": "ann.lee@example.com"}, ["ann.lee@example.com"]),
}[CASE]
up, trace = Up(4317, *flags), new_trace()
send(up.port, request([span(trace, kind=SERVER, error=True, tags=tags)]))
text = until(lambda: up.etg("cat", "--format", "otlp-json")[1] or time.sleep(0.5), 120) or give_up("no output")
stored = {
    it["key"]: next(iter(it["value"].values())) for it in json.loads(text)["resourceSpans"][0]["scopeSpans"][0]["spans"][0]["attributes"]
}
verdict(any(it in str(stored) for it in secrets), f"with {' '.join(flags)} the store has {stored}")
