"""A monitor that does not trust the receiver's certificate looks at the port every 15 s for two minutes. It never sends
a span. The only sender has every request acknowledged at once, so its traces must be out within 10 s, unmarked.
case=chain: the certificate is valid, but its file also has an expired intermediate one that nobody needs.
case=leaf: it has expired, and the sender keeps its connection. Control: there is no monitor."""

from certificates import connect, install, issue, post, start_cluster
from cluster import names
from harness import SERVER, give_up, new_trace, now, option, request, say, sleep_until, span, until, verdict

install(issue(3600) + issue(5, "spare") if option("case", "chain") == "chain" else issue(10))
cluster = start_cluster()
seen, sender, sent, began = cluster.follow(), connect(), {}, now()
for second in range(option("seconds", 135)):
    if second % 15 == 14 and not option("control", 0):
        post(connect(authority=None), b"") and give_up("the monitor trusts the certificate")
    trace = new_trace()
    post(sender, request([span(trace, kind=SERVER, error=True)])) or give_up("a request failed")
    sent[trace.hex()] = now()
    sleep_until(began + second + 1)
say(cluster.status())
until(lambda: all(it in seen for it in sent), 90)
waits = [round(seen.get(it, now()) - at) for it, at in sent.items()]
verdict(max(waits) > 15, f"traces waited up to {max(waits)} s: {waits[::12]}; {len(names(cluster)[1])} are marked")
