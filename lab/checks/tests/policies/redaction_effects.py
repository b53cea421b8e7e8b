"""case=hash: `--redact 'enduser.*' --redact-by-hash user.id` must store a hash of user.id. The control masks another key. case=peer:
`--redact client.address --silent-peer pay.example`: a call to that peer must spare the wait and the mark. The control masks another
key. case=rule: a rule on a redacted value must apply to every span that is sent after `etg reconfigure` has returned. The control masks
another key."""

import struct
import time

from harness import CLIENT, SCRATCH, SERVER, Up, field, give_up, new_trace, now, option, request, span, until, verdict
from sampling import CONTROL, reconfigure, send, settle

case = option("case", "hash")
if case == "hash":
    masked, hashed = option("masked", "enduser.*"), option("hashed", "user.id")
    (SCRATCH / "secret").write_text("0123456789abcdef0123456789abcdef")
    up = Up(4317, "--redact", "other" if CONTROL else masked, "--redact-by-hash", hashed, "--redact-secret-file", str(SCRATCH / "secret"))
    send(up.port, request([span(new_trace(), kind=SERVER, error=True, tags={hashed: f"user-{n}"}) for n in range(10)]))
    until(lambda: time.sleep(0.5) or len(up.output()[0]) == 10, 60) or give_up("no output")
    import re

    values = set(re.findall(hashed + r"=([^&|\n]*)", up.etg("cat", "--format", "lines")[1]))
    verdict(len(values) != 10, f"10 values of {hashed} were stored as {len(values)}, such as {min(values)}")
if case == "peer":
    up, traces = (
        Up(4317, "--redact", "other" if CONTROL else "client.address", "--silent-peer", "pay.example"),
        [new_trace() for _ in range(10)],
    )
    tags = {"http.method": "POST", "http.status_code": 504, "net.peer.name": "pay.example"}
    began = now()
    send(
        up.port,
        request(
            [
                s
                for it in traces
                for s in [span(it, 1, kind=SERVER, error=True, seconds=5.1), span(it, 2, 1, kind=CLIENT, error=True, tags=tags, seconds=5)]
            ]
        ),
    )
    until(lambda: time.sleep(0.5) or len(up.output()[0]) == 10, 100) or give_up("no output")
    marked = sum(it.hex() in up.output()[1] for it in traces)
    verdict(marked > 0, f"the traces came after {now() - began:.0f} s, and {marked} of 10 are marked as incomplete")
NUMBER = option("number", 0)  # a double, under the manual's pattern for cards
up, sent = Up(4317, *(["--redact", "other"] if CONTROL else ["--redact-matches", "[0-9]{16}"] if NUMBER else ["--redact", "outcome"])), []


def score(n):
    return field(9, field(1, f"risk{n}") + field(2, b"\x21" + struct.pack("<d", 0.9234567890123457)))


for n in range(4):
    reconfigure(up, *[w for k in range(n + 1) for w in ["--error-rule", f"risk{k}>0.9" if NUMBER else f"outcome=bad{k}"]])
    began = now()
    while now() < began + 3.3:
        sent.append((new_trace(), round(now() - began, 1)))
        send(up.port, request([span(sent[-1][0], kind=SERVER, tags={"outcome": f"bad{n}"}, extra=score(n))]))
        time.sleep(0.03)
settle(up)
out = up.output()[0]
lost = [at for it, at in sent if it.hex() not in out]
verdict(
    bool(lost),
    f"{len(lost)} of {len(sent)} traces that match the new rule are missing, sent up to {max(lost, default=0)} s after the "
    "command had returned",
)
