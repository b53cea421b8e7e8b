"""What the page says of an incident that is not the only one. The controls lack the earlier incident.

case=headline: a link names the second of two groups that surge. The headline must be about that one.
case=reasons: a group fails again, with another message. That must be its first reason.
case=share: a small incident follows a large one, and has nearly all errors of its time.
"""

from browser import Browser
from harness import option, verdict
from query.common import CONTROL
from shop import group_of, history, orders


def open_group(page):
    browser = Browser(page.port)
    browser.open(f"/?group={group_of(page, 'pay')['id']}")
    return browser


def headline():
    def traffic(second, start):
        refused = orders(10 * (second >= 60 and not CONTROL), start, "stock", "connection refused")
        return orders(1, start, "mail", True) + refused + orders(3 * (second >= 90), start, "pay", "KeyError")

    text = open_group(history(120, traffic)).wait_for(".headline h1")
    verdict("pay" not in text, f"the link is to the group of pay, and the headline is {text!r}")


def reasons():
    def traffic(second, start):
        earlier = orders(10 * (300 <= second < 360 and not CONTROL), start, error="card declined")
        return orders(1, start, "mail", True) + earlier + orders(10 * (second >= 540), start, error="ledger locked")

    first = open_group(history(570, traffic)).wait_for(".facets .share").split("\n")[0]
    verdict("ledger locked" not in first, f"all failures of this incident say 'ledger locked', and the first reason is {first!r}")


def share():
    def traffic(second, start):
        large = orders(100 * (800 <= second < 844 and not CONTROL), start, "stock", True)
        return orders(int(second % 3 == 0), start, "mail", True) + large + orders(5 * (second >= 844), start, "pay", True)

    browser = open_group(history(890, traffic))
    browser.wait_for(".headline h1", "pay")
    percent = int(browser.wait_for(".headline dl", "Of all errors").rpartition("Of all errors")[2].rstrip("%"))
    verdict(percent < 85, f"the incident has 94% of the errors since it began, and the headline says {percent}%")


{"headline": headline, "reasons": reasons, "share": share}[option("case", "headline")]()
