"""While the database makes many requests slow, another service begins to add 3 s to some. That must be notified too.
In the control the database stays quick."""

from harness import Up, give_up, verdict
from query.common import CONTROL, Webhook
from shop import send_live, visit


def traffic(second, start):
    for number in range(40):
        database = 0.7 if number < 16 and second >= 20 and not CONTROL else 0.004
        yield visit(start - 3 + number / 40, database=database, search=3 if number >= 35 and second >= 50 else 0.01)


hook = Webhook()
up = Up(4317, "--keep-slower-than", "600ms", "--keep-percent", "20", "--notify-webhook", hook.url)
send_live(up, 120, traffic)
CONTROL or hook.of("database", "firing") or give_up("the first cause was not notified")
verdict(
    not hook.of("search", "firing"),
    f"70 s after `search` became slow, the notices name {[it[3]['labels'].get('service') for it in hook.told]}",
)
