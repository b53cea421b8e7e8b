"""A service fails 20 times a second for the first minute of a store, is healthy for 150 s, and then fails as before
for 50 s. That is 3.5 times its rate so far, so an alert must fire. Control: the first failure is left out."""

from common import CONTROL, Cluster, Page, Webhook, failure
from harness import SERVER, Sender, new_trace, now, option, request, sleep_until, span, verdict

hook, up = Webhook(), Cluster(4317)
page = Page(up.store, "--notify-webhook", hook.url + "/hook")
sender, began, first = Sender(up.port), now(), option("first", 60)
again = first + option("calm", 150)
for second in range(again + 110):
    fails = again <= second < again + 50 or second < first and not CONTROL
    failures = b"".join(failure("pay") for _ in range(20 * fails))
    sender.deliver(request([span(new_trace(), kind=SERVER)]) + failures)
    sleep_until(began + second + 1)
told = [(round(it[0] - began), it[2]) for it in hook.of("pay")]
surges = [it["surge"] for it in page.get("/api/etg/groups")[1]["groups"]]
verdict(
    not any(at > again and status == "firing" for at, status in told),
    f"1,000 failures from second {again} on, after none for {again - first} s: notices {told}, surges {surges}",
)
