"""The service `brief` fails for 7 s, and `lasting` goes on failing, from `after` seconds later. A receiver of Alertmanager's webhooks
keeps one incident for each `groupKey`, and closes it when `status` is `resolved`. That must not happen while an alert of that key is
firing."""

import json
import time

from backend import serve
from harness import SERVER, Sender, Up, give_up, new_trace, now, option, request, say, span, verdict

AFTER, firing, closed = option("after", 0), {}, []


def take(body):
    message = json.loads(body)
    alerts = firing.setdefault(message["groupKey"], {})
    alerts.update({it["labels"]["service"]: it["status"] for it in message["alerts"]})
    say(f"groupKey={message['groupKey']} status={message['status']} commonLabels={message['commonLabels']}; so far {alerts}")
    if alerts.get("brief") == "resolved":
        closed.append([name for name, it in alerts.items() if it == "firing" and message["status"] == "resolved"])
    return None, b""


serve(7318, take)
up = Up(4318, "--notify-webhook", "http://127.0.0.1:7318/hook")
sender, began = Sender(up.port), now()


def failures(service):
    return sender.post(request([span(new_trace(), kind=SERVER, error=True) for _ in range(3)], service))


sender.post(request([span(new_trace(), kind=SERVER, error=True)], "rare"))
while not closed and (seconds := now() - began) < 150:
    sender.post(request([span(new_trace(), kind=SERVER)], "calm"))
    15 < seconds < 22 and failures("brief")
    15 + AFTER < seconds and not option("control", 0) and failures("lasting")
    time.sleep(0.5)
closed or give_up("the brief incident was not resolved")
option("control", 0) or any("lasting" in it for it in firing.values()) or give_up("the lasting incident did not fire")
verdict(
    bool(closed[0]),
    f"the message that resolves `brief` also closes the incidents of {closed[0]}, which still fail"
    if closed[0]
    else "only `brief` is resolved",
)
