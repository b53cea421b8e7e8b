"""The page of a finished store, in a browser. `case` names one of the functions below."""

import time

from browser import Browser
from harness import new_trace, option, verdict
from query.common import CONTROL
from shop import history, order, orders

WANTED = new_trace()


def one_failure(**more):
    return history(1, lambda _, start: [order(start, error=True, trace=WANTED, **more)])


def judge_search(browser, words):
    browser.search(words)
    is_shown = browser.shows(".trace .facts", WANTED.hex())
    verdict(not is_shown, f"the search for {words} shows {'the trace' if is_shown else repr(browser.text('.empty h2'))}")


def local_time():
    """A time with milliseconds and no zone is local, here nine hours ahead of UTC. The control has no milliseconds."""
    an_hour_ago = time.strftime("%Y-%m-%dT%H:%M:%S", time.gmtime(time.time() + 8 * 3600))
    judge_search(Browser(one_failure().port, "Asia/Tokyo"), f"since:{an_hour_ago}{'' if CONTROL else '.000'}")


def long_number():
    """A value of 16 digits is found. The control's has 15."""
    value = "4000123412341234"[CONTROL:]
    judge_search(Browser(one_failure(tags={"order.id": value}).port), value)


def traceparent():
    """A pasted `traceparent` finds its trace. The control pastes only the ID."""
    judge_search(Browser(one_failure().port), WANTED.hex() if CONTROL else f"00-{WANTED.hex()}-0000000000000001-01")


def plot():
    """The plot above a search's results counts only those. In the control the search matches all traces."""
    page = history(60, lambda second, start: orders(1, start, "pay" if second >= 50 or CONTROL else "mail", True))
    browser = Browser(page.port)
    browser.open("/traces?q=service:pay&seconds=60")
    browser.wait_for(".row")
    browser.wait_for(".plot h3", "a second")
    bars, matches = (
        browser.evaluate("document.querySelector('.plot path.all').getAttribute('d')").count("M"),
        len(page.search("service:pay")),
    )
    verdict(bars != matches, f"the search has matches in {matches} seconds, and the plot has {bars} bars")


def comparison():
    """A span differs from a healthy one in 60 attributes, and the comparison lists them all. In the control it differs in 40."""
    keys = [f"option.{it}" for it in range(40 if CONTROL else 60)]

    def traffic(_, start):
        return [order(start, tags=dict.fromkeys(keys, "off")), order(start, error=True, tags=dict.fromkeys(keys, "on"), trace=WANTED)]

    browser = Browser(history(1, traffic, "--keep-percent", 100).port)
    browser.open(f"/trace/{WANTED.hex()}?beside=1")
    listed = set(browser.wait_for(".contrast td:first-child").split("\n")) & set(keys)
    verdict(len(listed) < len(keys), f"{len(keys)} attributes differ, and the comparison lists {len(listed)}")


def zoom():
    """Zoomed into an incident, the headline counts the same traces as the group's row. The control does not zoom."""
    page = history(720, lambda second, start: orders(1, start, "mail", True) + orders(5 * (second >= 600), start, error=True))
    browser = Browser(page.port)
    browser.open("/" if CONTROL else "/?seconds=30")
    browser.wait_for(".headline dt", "Traces")
    in_headline, in_row = browser.wait_for(".headline dd").split("\n")[0], browser.wait_for(".row .number b").split("\n")[0]
    verdict(in_headline != in_row, f"the headline counts {in_headline} traces, and its row {in_row}")


{it.__name__: it for it in (local_time, long_number, traceparent, plot, comparison, zoom)}[option("case", "plot")]()
