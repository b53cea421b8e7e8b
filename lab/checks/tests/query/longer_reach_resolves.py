"""A service fails five times a second without a pause. Once its alert fires, the reach is raised from 6 s to a minute.
The alert must not be resolved. Control: the hold is raised instead."""

from common import CONTROL, Cluster, Page, Webhook, etg, failure
from harness import SERVER, Sender, background, give_up, new_trace, now, option, request, sleep_until, span, verdict

hook, up = Webhook(), Cluster(4317)
page = Page(up.store, "--notify-webhook", hook.url + "/hook")
sender, began = Sender(up.port), now()


def reconfigure():
    change = ["--hold", "2m"] if CONTROL else ["--reach-time", option("reach", "60s")]
    code, _, errors = etg("reconfigure", "--store", up.store, *change)
    code == 0 or give_up(errors)


for second in range(130):
    if second == 50:
        background(reconfigure)
    sender.deliver(request([span(new_trace(), kind=SERVER)]) + b"".join(failure("pay") for _ in range(5 * (second >= 25))))
    sleep_until(began + second + 1)
hook.of("pay", "firing") or give_up("the alert did not fire")
told = [(round(it[0] - began), it[2]) for it in hook.of("pay")]
verdict(bool(hook.of("pay", "resolved")), f"it has failed from second 25 to 130, and the notices are {told}")
