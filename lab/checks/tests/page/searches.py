"""Searches of the API that must find one trace.

case=equals: quoted text with `=` in it. The control leaves that part out.
case=digits: a number that is also a part of another trace's ID. In the control it is not.
case=cause: a cause as the list words it. In the control the span's message has those words.
case=class: a part of an error trace's ID, which must not find it among the slow traces. The control searches for its service.
"""

from harness import new_trace, option, verdict
from query.common import CONTROL
from shop import history, order

CASE, wanted = option("case", "equals"), new_trace()
other = bytes.fromhex("ab" * 6 + ("cdcdcd" if CONTROL else "700526") + "ab" * 7)
words, error, tags = {
    "equals": ('"upstream failed"' if CONTROL else '"(status=503)"', "upstream failed (status=503)", {}),
    "digits": ("700526", True, {"order.id": "700526"}),
    "cause": ('"HTTP 503"', "HTTP 503" if CONTROL else " ", {"http.response.status_code": 503}),
    "class": ("service:pay" if CONTROL else wanted.hex()[4:14], True, {}),
}[CASE]
page = history(1, lambda _, start: [order(start, "pay", error, tags, trace=wanted), order(start, "mail", True, trace=other)])
if CASE == "class":
    classes = [it["class"] for it in page.search(words, **{"class": "slow"})]
    verdict(bool(classes), f"the search for {words} among slow traces lists these classes: {classes}")
titles = [it["title"] for it in page.get("/api/etg/groups")[1]["groups"]]
found = [it["id"] for it in page.search(words)]
verdict(wanted.hex() not in found, f"the search for {words} finds {found}, and should find {wanted.hex()}; the groups are {titles}")
