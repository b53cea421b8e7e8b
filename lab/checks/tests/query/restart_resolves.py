"""A restart of the page tells an incident that goes on as resolved, if traces come about a minute after their spans' time."""

import json
import signal
import time

from common import CONTROL, Cluster, Page, Webhook, etg, failure
from harness import SERVER, Sender, background, give_up, new_trace, option, request, say, span, until, verdict

reach, behind = (option("reach", "6s"), option("behind", 0)) if not CONTROL else ("6s", 0)
hook, up, is_failing = Webhook(), Cluster(4317, "--reach-time", reach), False
page = Page(up.store, "--notify-webhook", hook.url + "/hook")


def send():
    sender = Sender(up.port)
    while True:
        failing = b"".join(failure("pay", start=time.time() - behind) for _ in range(10 * is_failing))
        sender.deliver(request([span(new_trace(), kind=SERVER, start=time.time() - behind)]) + failing)
        time.sleep(2)


background(send)
time.sleep(25)
is_failing = True
until(lambda: hook.of("pay", "firing"), 120) or give_up("the alert did not fire")
for _ in range(3):
    time.sleep(8)
    say("restart")
    page.stop(signal.SIGTERM), page.start()
time.sleep(15)
surge = json.loads(etg("groups", "--store", up.store, "--json")[1])["groups"][0]["surge"]
verdict(
    bool(hook.of("pay", "resolved")) or not surge["is_ongoing"],
    f"10 traces have failed every 2 s; notices: {[it[2] for it in hook.of('pay')]}; `etg groups` calls it ongoing: {surge['is_ongoing']}",
)
