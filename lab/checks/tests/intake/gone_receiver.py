"""One of two receivers goes away for good, and its sender moves to the other at once. Later a service fails for 10 s.
Its alert must resolve, at the latest ten minutes after the receiver has gone. Control: the receiver stays.

job=1: a batch job has sent one span to that receiver and exited, 40 s before. Whole traces must then lose their mark
after those ten minutes. Control: there is no such job.
how=drain|kill, declared=none|balanced|failover|retry, seconds: for how long it is watched."""

import signal

from cluster import Cluster, Exporter, names
from common import CONTROL, Page, Webhook, failure
from harness import SERVER, give_up, new_trace, now, option, request, say, sleep_until, span, verdict

DECLARED = {"balanced": ["--balanced"], "failover": ["--failover", "10s"], "retry": ["--sender-retry", "3s"]}
GONE_AT, seconds, has_job = 45, option("seconds", 780), option("job", 0)
cluster, hook = Cluster(settings=DECLARED.get(option("declared", "none"), [])), Webhook()
page, seen, sent = Page(cluster.store, "--notify-webhook", hook.url + "/hook"), cluster.follow(), {}
gone, other = cluster.receivers
senders, began = [Exporter([gone.ip]), Exporter([other.ip])], now()
for second in range(GONE_AT + seconds):
    if second == 5 and has_job and not CONTROL:
        Exporter([gone.ip]).post(request([span(new_trace())], "job"), {"Connection": "close"})
    if second == GONE_AT and (has_job or not CONTROL):
        gone.signal(signal.SIGTERM if option("how", "drain") == "drain" else signal.SIGKILL)
        [it.close() for it in senders[0].idle]
    trace = new_trace()
    body = request([span(trace, kind=SERVER, error=True)], "steady")
    body += b"".join(failure("pay") for _ in range(5 * (90 <= second < 100)))
    senders[second >= GONE_AT].deliver(body)
    sent[trace.hex()] = now() - began - GONE_AT
    second % 120 == 119 and say(cluster.status())
    sleep_until(began + second + 1)
marks = names(cluster)[1]
last_marked = max([sent[it] for it in marks if it in sent], default=0)
say("waits", [(round(at), round(seen.get(it, 0) - began - GONE_AT - at)) for it, at in list(sent.items())[::30]])
hook.of("pay", "firing") or give_up("the alert did not fire")
resolved = [round(it[0] - began - 100) for it in hook.of("pay", "resolved")]
verdict(
    last_marked > 660 if has_job else not resolved,
    f"watched for {seconds} s after the receiver went: resolved {resolved or 'never'} s after the last failure; "
    f"{len(marks)} whole traces are marked, the last sent {last_marked:.0f} s after it went. {cluster.status()}",
)
