"""An incident that goes on unchanged is told as resolved, and stops surging, once retention has deleted its beginning."""

import random

from common import CONTROL, Webhook, failure
from harness import SERVER, Sender, Up, give_up, new_trace, now, option, request, say, sleep_until, span, verdict

# Without `retain`, it is a bare `etg up`, which keeps 500 MB. Each failure has a text of `size` bytes that does not compress.
retain = option("retain", "")
size = 10 if retain or CONTROL else 40_000
hook = Webhook()
up = Up(4317, "--notify-webhook", hook.url + "/hook", *(["--retain", retain] if retain and not CONTROL else []))
sender, began = Sender(up.port), now()
for tick in range(option("seconds", 170) * 4):
    failing = b"".join(failure("pay", tags={"request": random.randbytes(size).hex()}) for _ in range(50 if tick >= 100 else 0))
    sender.deliver(request([span(new_trace(), kind=SERVER)]) + failing) or give_up("refused")
    sleep_until(began + (tick + 1) / 4)
    if hook.of("pay", "resolved"):
        break
hook.of("pay", "firing") or give_up("the alert did not fire")
group = up.get("/api/etg/groups")[1]["groups"][0]
surging = [it for it in up.get("/metrics")[1].split("\n") if it.startswith("etg_group_surging") and "pay" in it]
say(up.status(), "| the last counts:", group["counts"][-12:], "| surge:", group["surge"], surging)
verdict(
    bool(hook.of("pay", "resolved")) or not (group["surge"] or {}).get("is_ongoing"),
    f"200 traces a second have failed without a pause; notices: {[it[2] for it in hook.of('pay')]}, surge: {group['surge']}",
)
