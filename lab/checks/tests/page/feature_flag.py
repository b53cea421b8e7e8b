"""Every failing request, and no other, has a `feature_flag.key` on its entry span. "What is different" must name it.
In the control the healthy requests have that key too, with another value."""

from harness import verdict
from query.common import CONTROL
from shop import group_of, history, orders


def traffic(second, start):
    healthy = orders(30, start, entry_tags={"feature_flag.key": "old-checkout"} if CONTROL else {})
    return healthy + orders(8 * (second >= 60), start, error=True, entry_tags={"feature_flag.key": "new-checkout"})


page = history(120, traffic, "--keep-percent", 20)
comparison = page.get(f"/api/etg/groups/{group_of(page, 'pay')['id']}/differences")[1]
values = [it["value"] for it in comparison["differences"]]
verdict("new-checkout" not in values, f"480 failures differ from {comparison['others']} healthy traces by {values}")
