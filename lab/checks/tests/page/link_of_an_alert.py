"""One tenant fails, and later another does in the same group. The first notice's link must still show the first tenant.
In the control no second one fails."""

from browser import Browser
from harness import Up, give_up, say, verdict
from query.common import CONTROL, Webhook
from shop import orders, send_live


def traffic(second, start):
    failing = "acme" if 20 <= second < 35 else "globex" if 80 <= second < 95 and not CONTROL else None
    for tenant in ("acme", "globex", "initech", "umbrella"):
        yield from orders(20, start, error=tenant == failing, tags={"tenant": tenant})


hook = Webhook()
up = Up(4317, "--keep-percent", "20", "--notify-webhook", hook.url, "--public-url", "http://127.0.0.1:4318")
send_live(up, 110, traffic)
link = (hook.of("pay", "firing") or give_up("no alert fired"))[0][3]["generatorURL"]
say(link)
browser = Browser(up.port + 1)
browser.open(link)
text = browser.wait_for(".difference")
verdict("acme" not in text or "globex" in text, f"the link of the alert for acme shows {text!r}")
