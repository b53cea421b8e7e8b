"""One large span takes `etg query` beyond its budget."""

from common import CONTROL, Cluster, Page, etg
from harness import SERVER, Sender, background, field, give_up, new_trace, option, peak_bytes, request, say, span, until, verdict

case, size, budget = option("case", "array"), option("size", 15_000_000), option("budget", 256)
text = (b"x" if CONTROL else b"\0") * size  # such as a binary body that was logged as text
value = {"text": field(1, text), "array": field(5, field(1, field(1, text)))}[case]
trace = new_trace()
up = Cluster(4317)
extra = field(9, field(1, "exception.message") + field(2, value)) + field(15, b"\x18\x02")  # an error whose status has no message
Sender(up.port, 60).deliver(request([span(trace, kind=SERVER, extra=extra)])) or give_up("refused")
until(lambda: etg("cat", "--store", up.store)[1], 90) or give_up("no output")
up.stop()
page = Page(up.store, "--memory", f"{budget}MiB")


def peak():
    return peak_bytes(page.process.pid) >> 20


say("after indexing:", peak(), "MiB")
for route in ["/api/etg/traces/", "/api/traces/", "/api/v3/traces/"]:
    replies = []
    for thread in [
        background(lambda replies=replies, route=route: replies.append(page.get(route + trace.hex(), raw=True)))
        for _ in range(option("clients", 1))
    ]:
        thread.join()
    say(route, [(it[0], len(it[1])) for it in replies], peak(), "MiB")
verdict(peak() > budget, f"the peak is {peak()} MiB, with --memory {budget}MiB")
