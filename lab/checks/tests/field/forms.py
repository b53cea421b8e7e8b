"""The inputs. Each takes whether its trigger is wanted, and otherwise gives the nearest ordinary form."""

import json

import yaml
from backend import as_json
from harness import field, new_trace, request, span, varint


def ottl(condition, of="span", mode="ignore"):
    return {"name": "condition", "type": "ottl_condition", "ottl_condition": {**({"error_mode": mode} if mode else {}), of: [condition]}}


def strings(key, *values, **more):
    return {"name": key, "type": "string_attribute", "string_attribute": {"key": key, "values": values, **more}}


def draw(percent, salt=""):
    return {"name": f"draw{salt}", "type": "probabilistic", "probabilistic": {"sampling_percentage": percent, "hash_salt": salt}}


def joined(kind, *parts):
    return {"name": kind, "type": kind, kind: {f"{kind}_sub_policy": parts[0] if kind == "not" else parts}}


def having(key, *values):
    return [[{"tags": {key: it}}] for it in values]


def form(traces, *policies, **more):
    return {"traces": traces, "policies": "policies: " + json.dumps(policies, ensure_ascii=False), **more}


def pattern(key, text, *values):
    return form(having(key, *values), strings(key, text, enabled_regex_matching=True))


def config_map(text):
    return "apiVersion: v1\nkind: ConfigMap\nmetadata: {name: sampler}\ndata:\n  config: |\n" + "".join(
        f"    {line}\n" for line in text.splitlines()
    )


ALL = {"name": "all", "type": "always_sample"}
SLOW = {"name": "slow", "type": "latency", "latency": {"threshold_ms": 1000}}
TIMED = [[{"ms": 10}], [{"ms": 1200}], [{"ms": 2500}]]
PAGE = b"<!DOCTYPE html>\n<html><head><title>Sign in</title></head><body><form></form></body></html>"

POLICIES = {
    # A failing call below an API's route, a healthy call below it, and a health check.
    "not-has-prefix": lambda odd: form(
        [
            [{"tags": {"http.route": "/api/pay"}}, {"name": "INSERT", "error": "deadlock"}],
            [{"tags": {"http.route": "/api/seats"}}, {"name": "SELECT"}],
            *having("http.route", "/health"),
        ],
        ALL,
        joined("drop", ottl(("" if odd else 'attributes["http.route"] != nil and ') + 'not HasPrefix(attributes["http.route"], "/api")')),
    ),
    "header": lambda odd: form(
        having("http.request.header.x-debug", ["on"] if odd else "on", ["off"], "on"),
        ottl('IsMatch(attributes["http.request.header.x-debug"], "on")'),
    ),
    "not-header": lambda odd: form(
        [
            [{"tags": {"http.request.header.x-stage": ["live"] if odd else "live"}, "error": "failed"}],
            *having("http.request.header.x-stage", "live", "rehearsal"),
        ],
        ALL,
        joined("drop", ottl('not IsMatch(attributes["http.request.header.x-stage"], "live")')),
    ),
    "boundary": lambda odd: pattern("note", r"\bVIP\b", "座席VIPです" if odd else "seat VIP, row 2", "VIP seat", "VIPER"),
    "angle-brackets": lambda odd: pattern("http.route", r"^/seats/\<id\>$" if odd else "^/seats/<id>$", "/seats/<id>", "/seats/id"),
    "long-word": lambda odd: pattern(
        "url.path",
        r"^/orders/[\w-]{36}$" if odd else "^/orders/[0-9A-Za-z_-]{36}$",
        "/orders/0a1b2c3d-0000-4000-8000-0a1b2c3d4e5f",
        "/orders",
    ),
    "class-and-dash": lambda odd: pattern(
        "url.path", r"^/shows/[\w-.]+$" if odd else r"^/shows/[\w.-]+$", "/shows/opera-2.0", "/shows/a/b"
    ),
    "parentheses": lambda odd: form(TIMED, ottl(("(end_time - start_time)" if odd else "end_time - start_time") + ' > Duration("1s")')),
    "closing-bracket": lambda odd: {
        "traces": having("tier", "gold", "silver", "none"),
        "policies": f"""
policies:
  - name: tiers
    type: string_attribute
    string_attribute:
      key: tier
      values: [
        "gold",
        "silver"
      {"" if odd else "  "}]
""",
    },
    "flush-items": lambda odd: {
        "traces": TIMED,
        "policies": f"policies: [\n{'' if odd else '  '}{{name: slow, type: latency, latency: {{threshold_ms: 1000}}}}\n  ]",
    },
    "quoted-keys": lambda odd: form(
        TIMED,
        SLOW,
        wrap=lambda text: config_map(
            yaml.safe_dump(yaml.safe_load(text))
            .replace(" policies:", ' "policies":' if odd else " policies:")
            .replace(" tail_sampling:", ' "tail_sampling":')
        ),
    ),
    "no-values": lambda odd: form(TIMED, SLOW, strings("tenant", *([] if odd else ["none"]))),
    "utf-16": lambda odd: form(TIMED, SLOW, encoding="utf-16" if odd else "utf-8-sig"),
}

# The patterns, a request, and what must not be stored.
CARD = "4000123412341234"
REDACTIONS = {
    "integer": lambda odd: (["[0-9]{16}"], as_json([[{"error": "declined", "tags": {"card": int(CARD) if odd else CARD}}]]), CARD),
    "boundary": lambda odd: (
        [r"\b\d{16}\b"],
        as_json([[{"error": f"カード{CARD}は無効です" if odd else f"カード {CARD} は無効です"}]]),
        CARD,
    ),
    "latin-1": lambda odd: (
        ["password=.*"],
        request([span(new_trace(), error=True, tags={"query": "password=äTulpe77".encode("latin-1" if odd else "utf-8")})]),
        "Tulpe77",
    ),
    "overlap": lambda odd: (["[0-9]{10}", "[0-9]{16}"][:: 1 if odd else -1], as_json([[{"error": f"card {CARD} is declined"}]]), CARD[10:]),
}

# The content type and the body of an answer to so many spans.
ANSWERS = {
    "json": lambda odd, spans: (
        ("application/json", json.dumps({"partialSuccess": {"rejectedSpans": spans, "errorMessage": "over the quota"}}).encode())
        if odd
        else ("application/x-protobuf", field(1, b"\x08" + varint(spans) + field(2, "over the quota")))
    ),
    "untyped-page": lambda odd, spans: (None if odd else "text/html", PAGE),
}

HEALTH = strings("http.route", "/health")
CHANCES = {
    "drop": lambda odd: {
        "tags": {"http.route": "/health"},
        "policies": [ALL, joined("drop", HEALTH, draw(75))] if odd else [joined("and", HEALTH, draw(25))],
    },
    "either-salt": lambda odd: {"policies": [draw(25, "a"), {**draw(25, "b" if odd else "a"), "name": "second"}]},
}
