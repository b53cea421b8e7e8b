"""The page of a running cluster, in a browser. `case` names one of the functions below."""

import time

from browser import Browser
from harness import SERVER, Sender, Up, give_up, new_trace, option, request, span, until, verdict
from query.common import CONTROL, failure

up, trace = Up(4317), new_trace()
browser = Browser(up.port + 1)


def send(body):
    Sender(up.port).deliver(body) or give_up("a request was refused")


def wait_for_traces(count):
    until(lambda: up.get("/api/etg/status")[1]["traces"] == count, 90) or give_up("a trace was not indexed")


def address():
    """The address of a search shows the same trace later. In the control no newer trace matches by then."""
    send(failure("pay"))
    browser.search("service:pay")
    first, link = browser.wait_for(".trace .facts code"), browser.evaluate("location.href")
    send(failure("mail" if CONTROL else "pay"))
    wait_for_traces(2)
    browser.open("about:blank")
    browser.open(link)
    second = browser.wait_for(".trace .facts code")
    verdict(first != second, f"{link} showed {first}, and later {second}")


def just_failed():
    """A trace that has just failed is never said not to be kept. The control opens it once it is output."""
    send(request([span(trace, 1, kind=SERVER, error=True)]))
    wait_for_traces(1) if CONTROL else time.sleep(1.5)
    browser.open(f"/trace/{trace.hex()}")
    is_denied = "has not been kept" in browser.wait_for(".trace header")
    verdict(is_denied, f"of an error trace, the page says {browser.text('.callout')!r}")


def unkept():
    """The key `b` does not lose a trace that was read from the log. The control presses `e`."""
    send(request([span(trace, 1, kind=SERVER)]) + failure("pay"))
    wait_for_traces(1)
    browser.open(f"/trace/{trace.hex()}")
    browser.wait_for(".trace .facts", trace.hex())
    browser.press("e" if CONTROL else "b")
    verdict(browser.shows("main", "No such trace", 10), f"after the key, the page has {browser.text('main h2')!r}")


def paused_list():
    """A trace is completed while a click has paused the list. Its row must agree with it. The control does not click."""
    send(request([span(trace, 2, 1, error=True)]))
    browser.open("/traces")
    browser.wait_for(".row", "still arriving")
    CONTROL or browser.tap(".row", "mouse")
    send(request([span(trace, 1, kind=SERVER)]))
    browser.wait_for(".trace header", "Complete")
    agrees = until(lambda: "still arriving" not in browser.text(".row"), 15)
    verdict(not agrees, f"the trace is complete, and its row says {browser.text('.row')!r}")


def touch():
    """After a row is tapped on a touch screen, a new group still gets a row. The control does not tap."""
    send(failure("pay"))
    browser.open("/")
    browser.wait_for(".row", "pay")
    CONTROL or browser.tap(".row", "touch")
    send(failure("mail"))
    wait_for_traces(2)
    verdict(not browser.shows(".row", "mail"), f"pay and mail have failed, and the rows are {browser.text('.row .words')!r}")


{it.__name__: it for it in (address, just_failed, unkept, paused_list, touch)}[option("case", "touch")]()
