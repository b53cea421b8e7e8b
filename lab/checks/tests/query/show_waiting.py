"""`etg show` draws no span of a trace whose error is not output yet, although the log has them."""

import json
import time

from common import CONTROL
from harness import SERVER, Sender, Up, new_trace, request, span, verdict

up, trace = Up(4317, "--reach-time", "30s"), new_trace()
Sender(up.port).deliver(request([span(trace, id=1, kind=SERVER, error=not CONTROL), span(trace, parent=1)]))
time.sleep(8)
shown = json.loads(up.etg("show", trace.hex(), "--json")[1])
on_page = up.get(f"/api/etg/recent/{trace.hex()}")[1]["spans"]
verdict(
    len(shown.get("spans", [])) != 2,
    f"the state is {shown['state']}, with {len(shown.get('spans', []))} spans; the page draws {len(on_page)}",
)
