"""A receiver masks an attribute. A request's reply is lost, `etg reconfigure` adds an error rule on that attribute,
and the sender retries. The spans must count once.

With `control=1` the new rule is on another attribute.
"""

import time

from checker import read, show, up
from harness import ETG, SERVER, Sender, new_trace, option, request, span, until, verdict

up(ETG, "store", "--redact", "payment.*")
traces = [new_trace() for _ in range(20)]
body = request(
    [span(it, id=1, name="root", kind=SERVER, error=True) for it in traces]
    + [span(it, id=2, parent=1, name="pay", tags={"payment.result": "declined"}) for it in traces]
)
Sender(4317).deliver(body)  # this reply is taken to be lost
rule = "other=declined" if option("control", 0) else "payment.result=declined"
show(ETG, "reconfigure", "--store", "store", "--error-rule", rule)
time.sleep(3)
Sender(4317).deliver(body)
until(lambda: time.sleep(1) or len(read("store")[0]) == len(traces), 60)
time.sleep(10)
output, late = read("store")[0], read("store", "--late")[0]
doubled = sum(len(sum(outputs + late.get(id, []), [])) != 2 for id, outputs in output.items())
verdict(doubled > 0, f"{doubled} of {len(output)} traces have a span twice")
