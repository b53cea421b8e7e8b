"""D4. With a policy and a short log, `etg repair` refuses a recent part and blames the streams, which are intact.

`control=1` has no policy.
"""

import random
import time

from harness import Sender, Up, give_up, new_trace, now, option, request, say, sleep_until, span, verdict

up = Up(4720, "--log-size", "6MB", *([] if option("control", 0) else ["--keep-percent", "1"]))
sender, began = Sender(up.port), now()
for number in range(10 * 55):
    sleep_until(began + number / 10)
    healthy = [span(new_trace(), tags={"text": random.randbytes(1000).hex()}) for _ in range(10)]
    held = span(new_trace(), 2, 1, name=f"lacks its parent {number}", error=True)
    if not sender.deliver(request([*healthy, held]), patience=5):
        give_up("a request was refused", up.problems())
time.sleep(12)  # so that the log is trimmed no further behind the last windows
up.stop()

part = sorted(up.store.glob("windows/*/*.part"))[-2]
before = up.output()[0]
part.write_bytes(b"damaged")
code, out, errors = up.etg("repair")
say(out, errors)
verdict(code != 0 or up.output()[0] != before, f"repair of {part.name} exits with {code}: {' '.join((out + errors).split())}")
