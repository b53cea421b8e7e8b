"""One host's wrong clock keeps an alert from firing, or from resolving.

`first`: the store's first error trace is from that host. `ahead`: it fails steadily beside the incident. `behind`: the incident is its own.
"""

import time

from common import CONTROL, Cluster, Page, Webhook, failure
from harness import SERVER, Sender, give_up, new_trace, now, option, request, sleep_until, span, verdict

case, hook, up = option("case", "first"), Webhook(), Cluster(4317)
offset = 0 if CONTROL else option("offset", {"first": 120, "ahead": 600, "behind": -1200}[case])
page = Page(up.store, "--notify-webhook", hook.url + "/hook")
sender, began = Sender(up.port), now()
if case != "first":  # an hour with a few failures
    sender.deliver(b"".join(failure("shop", start=time.time() - 60 * it) for it in range(60)))
for second in range(160 if case == "ahead" else 100):
    body = request([span(new_trace(), kind=SERVER)])
    if case == "first" and second == 2 or case == "ahead" and second >= 20:
        body += failure("mail", start=time.time() + offset)
    if 40 <= second < (60 if case == "ahead" else 100):
        body += b"".join(failure("pay", start=time.time() + offset * (case == "behind")) for _ in range(5))
    sender.deliver(body) or give_up("refused")
    sleep_until(began + second + 1)
[group] = page.get("/api/etg/groups", services="pay", seconds=3600)[1]["groups"]
told = [it[2] for it in hook.of("pay")]
verdict(
    told != ["firing", "resolved"][: 1 + (case == "ahead")],
    f"with a clock that is off by {offset} s, {group['traces']} failures give the notices {told}; surging: "
    f"{(group['surge'] or {}).get('is_ongoing')}",
)
