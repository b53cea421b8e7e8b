"""`etg up` forwards to two backends, and one answers `status` for 15 s, as an ingress does while its service is being replaced.

The other backend must get every trace meanwhile, and the first all of them afterwards.
"""

import time

from connectors.common import CONTROL, Backend, logged, up_with_otlp
from harness import SERVER, new_trace, now, option, request, say, span, until, verdict

outage = range(0)
steady, failing = Backend(), Backend(lambda *_: (option("status", 404), b"", {}) if int(now()) in outage else None)
protocol = {"OTEL_EXPORTER_OTLP_PROTOCOL": "http/protobuf"}
process, sender = up_with_otlp("--forward-to", steady.url, "--forward-to", failing.url, "--reach-time", "2s", env=protocol)
outage = range(0) if CONTROL else range(int(now()) + 10, int(now()) + 25)
end, acknowledged, refused = now() + 35, set[str](), 0
while time.sleep(0.2) or now() < end:
    trace = new_trace()
    if sender.post(request([span(trace, kind=SERVER, error=True)])) == 200:
        acknowledged.add(trace.hex())
    else:
        refused += 1
until(lambda: acknowledged <= steady.ids() & failing.ids(), 30)
say(logged())
lacking = [len(acknowledged - it.ids()) for it in (steady, failing)]
verdict(
    refused or any(lacking), f"{refused} requests found no receiver, the backends lack {lacking} traces, and `etg up` gave {process.poll()}"
)
