"""A service fails for 10 s, and the page is stopped just after the alert. Two minutes later it fails for 10 s again.
Between the two, after 90 s of calm, the cluster is restarted. Then the page comes back, and must tell of both.
Control: the cluster is not restarted.

case=count: it is not restarted, and each resolution must count 50 traces. Control: there is no second incident."""

import signal

from common import CONTROL, Cluster, Page, Webhook, failure
from harness import SERVER, Sender, new_trace, now, option, request, sleep_until, span, verdict

hook, up, counts = Webhook(), Cluster(4317), option("case", "") == "count"
page = Page(up.store, "--notify-webhook", hook.url + "/hook")
sender, began = Sender(up.port), now()
for second in range(260):
    if second == 40:
        page.stop(signal.SIGTERM)
    if second == option("restart", 125) and not CONTROL and not counts:
        up.stop()
        up.start()
    if second == 190:
        page.start()
    fails = 25 <= second < 35 or 150 <= second < 160 and not (counts and CONTROL)
    sender.deliver(request([span(new_trace(), kind=SERVER)]) + b"".join(failure("pay") for _ in range(5 * fails)))
    sleep_until(began + second + 1)
told = [(it[2], it[3]["annotations"]["description"].split(".")[0]) for it in hook.of("pay")]
if counts:
    verdict({it[1].split()[0] for it in told if it[0] == "resolved"} != {"50"}, f"the notices are {told}")
verdict([it[0] for it in told] != ["firing", "resolved"] * 2, f"the notices are {told}")
