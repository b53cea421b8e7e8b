"""A job's root and first step are sent. Eight lookbacks later the root is sent again, and a further step fails. The trace must be whole
or marked. A small log stands in for heavy traffic, as either limits what is remembered. The control has a hundredth of the traffic."""

import time

from harness import SERVER, Sender, Up, give_up, new_trace, now, option, request, sleep_until, span, until, verdict

up, trace = Up(4317, "--lookback", "10s", "--log-size", "10MB"), new_trace()
sender, root, began = Sender(up.port), span(trace, 1, name="root", kind=SERVER), now()
sender.deliver(request([root, span(trace, 2, 1, name="first")]))
for second in range(80):
    sleep_until(began + second)
    sender.deliver(request([span(new_trace(), 1) for _ in range(40 if option("control", 0) else 4000)]), 20) or give_up("the log is full")
sender.deliver(request([root, span(trace, 3, 1, name="last", error=True)]))
until(lambda: time.sleep(1) or trace.hex() in up.output()[0], 120) or give_up("the trace did not come out")
traces, marked = up.output()
[spans], is_marked = traces[trace.hex()], trace.hex() in marked
verdict("first" not in spans and not is_marked, f"the trace has the spans {spans}; marked: {is_marked}")
