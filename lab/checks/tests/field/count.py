"""Sends 4,000 traces through the policies `form=NAME` of forms.py. A backend that counts each span by its `th` must arrive at about
4,000."""

import json
import re
import time

from backend import collect
from forms import CHANCES
from harness import SCRATCH, Sender, Up, give_up, new_trace, option, request, span, until, verdict

SENT, form, got = 4000, CHANCES[option("form", "")](not option("control", 0)), collect(7318)
(SCRATCH / "given.yaml").write_text(json.dumps({"processors": {"tail_sampling": {"policies": form["policies"]}}}))
up = Up(4318, "--policies", SCRATCH / "given.yaml", "--forward-to", "http://127.0.0.1:7318")
body = request([span(new_trace(), 1, tags=form.get("tags", {}), error=form.get("error", False)) for _ in range(SENT)])
Sender(up.port).post(body) == 200 or give_up("the spans are refused", up.problems())
until(lambda: got, 40) or give_up("nothing is exported")
time.sleep(6)


def weight(found):
    return 1 / (1 - int(found[1].ljust(14, "0"), 16) / 2**56) if found else 1


count = round(sum(weight(re.search(r"th:([0-9a-f]+)", it.trace_state)) for it in got))
verdict(
    abs(count - SENT) > SENT / 5,
    f"{len(got)} of {SENT} traces are exported with the tracestates {sorted({it.trace_state for it in got})}, so a backend counts {count}",
)
