"""A group that never failed begins to, late in a second, and goes on for three minutes. It must be new, with all its traces in the surge.
In the control it begins at a full minute."""

from harness import give_up, verdict
from query.common import CONTROL
from shop import group_of, history, order, orders


def traffic(second, start):
    first = [order(start + 0.9, error=True)] if second == 119 and not CONTROL else []
    return orders(1, start, "mail", True) + first + orders(8 * (second >= 120), start, error=True)


group = group_of(history(300, traffic), "pay")
surge = group["surge"] or give_up("it does not surge")
verdict(
    not group["is_new"] or surge["usual_rate"] > 0 or surge["traces"] != group["traces"],
    f"new: {group['is_new']}, usually {60 * surge['usual_rate']:.1f} a minute, {surge['traces']} of {group['traces']} traces in the surge",
)
