"""A page that cannot ask the nodes never resolves an alert in a calm. Its `--tls` is documented as being for the Cluster view only.

With `idle=1`, no span at all follows the incident.
"""

from common import CONTROL, Cluster, Page, Webhook, etg, failure
from harness import SCRATCH, SERVER, Sender, give_up, new_trace, now, option, request, sleep_until, span, verdict

hook, tls = Webhook(), SCRATCH / "tls"
etg("certs", tls)
up = Cluster(4317, "--tls", str(tls))
page = Page(up.store, "--notify-webhook", hook.url + "/hook", *(["--tls", tls] if CONTROL else []))
sender, began = Sender(up.port), now()
for second in range(160):
    if second < 35 or not option("idle", 0):
        sender.deliver(request([span(new_trace(), kind=SERVER)]) + b"".join(failure("pay") for _ in range(5 * (25 <= second < 35))))
    sleep_until(began + second + 1)
hook.of("pay", "firing") or give_up("the alert did not fire")
verdict(
    not hook.of("pay", "resolved"),
    f"125 s after the last failure, the notices are {[it[2] for it in hook.of('pay')]}",
)
