"""The counts of a period include traces from outside it."""

import json
import time

from common import CONTROL, etg, failure, finished_store
from harness import verdict

hour = int(time.time()) // 86400 * 86400 - 2 * 86400
until_second = hour + (3600 if CONTROL else 300)
requests = [
    failure("old", start=hour - 6 * 86400),
    failure("shop", start=hour + 60),
    *(failure("pay", start=until_second + 3000 + it) for it in range(100)),
]
store = finished_store(requests)
when = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(until_second))
groups = {
    it["service"]: it["traces"]
    for it in json.loads(etg("groups", "--store", store, "--last", "7d", "--until", when, "--json")[1])["groups"]
}
verdict(
    groups != {"old": 1, "shop": 1}, f"`etg groups --last 7d --until {when}` counts {groups}; pay first failed 50 minutes after that time"
)
