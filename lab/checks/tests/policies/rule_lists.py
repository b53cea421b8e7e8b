"""Gives `etg` a rule, follows its advice if it is refused, and sends spans that the rule names. It must be refused for good, or find
them all. The control has the list `429,5xx`."""

import re
import struct
import subprocess

from harness import ETG, SCRATCH, SERVER, give_up, new_trace, request, say, span, verdict
from sampling import CONTROL

HTTP, RPC = "http.response.status_code", "rpc.response.status_code"
CASES = [
    (HTTP, it, [429, 503])
    for it in (
        ["=429,5xx"]
        if CONTROL
        else ["=429,>=500", "=429 or >=500", "=429,500+", "=429|5..", r"=429|5\d\d", "=429,50?", "=429,50[234]", "=~^(429|5xx)$"]
    )
]
CASES += (
    []
    if CONTROL
    else [
        (RPC, "=13 14", [13, 14]),
        (RPC, "=~13,14", [13, 14]),
        ("rpc.grpc.status_code", "=~4|13-15", [4, 14]),
        ("rpc.jsonrpc.error_code", "=-32099..-32000", ["-32001"]),
        ("error.type", "=~Timeout,Reset", ["Timeout"]),
    ]
)
wrong = []
for number, (key, test, values) in enumerate(CASES):
    folder, rule = SCRATCH / str(number), key + test
    (folder / "in").mkdir(parents=True)
    body = request([span(new_trace(), kind=SERVER, tags={key: it}) for it in values])
    (folder / "in/a.log").write_bytes(struct.pack(">I", len(body)) + body)

    def run(*words, folder=folder):
        return subprocess.run([ETG, *words, "--store", "store"], cwd=folder, capture_output=True, text=True)

    for _ in range(3):
        done = run("up", "--streams", "in", "--input", "otlp-proto", "--collectors", "1", "--assemblers", "1", "--error-rule", rule)
        if not (advice := re.search("write '([^']*)'", done.stderr)):
            break
        rule = advice[1]
    done.returncode == 0 or "refused" in done.stderr or give_up(done.stderr)
    found = run("cat", "--format", "lines").stdout.count(key)
    say(key + test, "->", rule, "is refused" if done.returncode else f"finds {found} of {values}")
    wrong += [test] * (done.returncode == 0 and found < len(values))
verdict(bool(wrong), f"{len(wrong)} of {len(CASES)} rules miss in silence: {wrong}")
