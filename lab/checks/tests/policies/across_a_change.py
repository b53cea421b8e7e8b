"""A trace with spans on both sides of a change is not kept, although the new policies keep it.

One span comes 1 s before `etg reconfigure`, and the root right after it. case=tag: the first has the attribute
that the new policy asks for. case=slow: the two are slow together. The control sends both afterwards.
"""

import time

from harness import new_trace, option, request, span, verdict
from sampling import CONTROL, has, reconfigure, send, settle, start, write_policies

NEW = {"tag": ["--policies", write_policies(has("tenant", "b"))], "slow": ["--keep-slower-than", "500ms"]}
flags = NEW[option("case", "tag")]
up, backend = start("--policies", write_policies(has("tenant", "a")))
settle(up, backend)
traces = [new_trace() for _ in range(50)]
CONTROL and reconfigure(up, *flags)
send(up.port, request([span(it, 2, 1, tags={"tenant": "b"}) for it in traces]))
time.sleep(1)
CONTROL or reconfigure(up, *flags)
send(up.port, request([span(it, 1) for it in traces]))
settle(up, backend)
verdict(backend.count(traces) < 50, f"of 50 traces that the new policies match, {backend.count(traces)} are kept")
