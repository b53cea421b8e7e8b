"""One host's clock is `ahead` seconds ahead, and it has a sixth of the failures. In the control its clock is right."""

import json
import time

from files import CONTROL, Cluster, append, etg, line, make_streams, new_id, output
from harness import give_up, option, until, verdict

path, cluster = make_streams(1)[0], Cluster("--reach-time", "2s")
for number in range(30):
    is_odd = number % 6 == 0
    append(
        path,
        line(
            new_id(),
            tags="error=1",
            service="payments" if is_odd else "shop",
            start=time.time() + option("ahead", 300) * (is_odd and not CONTROL),
        ),
    )
    time.sleep(0.3)
until(lambda: len(output()) == 30, 30) or give_up("not all traces are output")
_, listed, errors = etg("groups", "--json")
counts = {it["service"]: it["traces"] for it in json.loads(listed)["groups"]}
verdict(
    counts != {"shop": 25, "payments": 5}, f"25 traces failed in shop and 5 in payments, and `etg groups` lists {counts} {errors.strip()}"
)
