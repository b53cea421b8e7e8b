"""An operator writes an error rule as a list or a range, and does what `etg` says. 50 requests then end with 503, and 50 with 200.

rule=TEXT is what is written first. If that is refused, the rule that the refusal suggests is used. The control writes `500,503`.
"""

import re

from harness import SERVER, Up, new_trace, option, request, say, span, verdict
from sampling import CONTROL, reconfigure, send, settle

KEY = "http.response.status_code"
rule, up = KEY + ("=500,503" if CONTROL else option("rule", "=4xx,5xx").replace("_", " ")), Up(4317)
code, _, errors = up.etg("reconfigure", "--error-rule", rule)
if code:
    say(errors)
    advice = re.search(f"write '({KEY}[^']*)'", errors) or verdict(False, "it is refused, and nothing wrong is suggested")
    reconfigure(up, "--error-rule", advice[1])
failed, healthy = [new_trace() for _ in range(50)], [new_trace() for _ in range(50)]
send(up.port, request([span(it, kind=SERVER, tags={KEY: status}) for traces, status in [(failed, 503), (healthy, 200)] for it in traces]))
settle(up)
stored = up.output()[0]
found = [sum(it.hex() in stored for it in traces) for traces in (failed, healthy)]
verdict(
    found != [50, 0],
    f"'{rule}' {f'became {advice[1]}' if code else 'is accepted'}; error traces: {found[0]} of 50 with 503, {found[1]} of 50 with 200",
)
