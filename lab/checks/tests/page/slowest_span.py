"""`recommend` always takes 50 to 250 ms. Every query then gains 400 ms, so that the longer requests become slow. The view of slow traces
must blame the query. In the control only the slow requests' queries gain time."""

import random

from harness import verdict
from query.common import CONTROL
from shop import history, visit


def traffic(second, start):
    for number in range(40):
        recommend = random.uniform(0.05, 0.25)
        is_slowed = second >= 120 and (recommend > 0.2 or not CONTROL)
        yield visit(start + number / 40, recommend=recommend, database=0.004 + 0.4 * is_slowed)


page = history(240, traffic, "--keep-slower-than", "600ms", "--keep-percent", 20)
sites = {it["service"]: it["traces"] for it in page.get("/api/etg/slow")[1]["sites"]}
verdict(list(sites)[0] != "database", f"the database became slow, and the slow traces are put down to {sites}")
