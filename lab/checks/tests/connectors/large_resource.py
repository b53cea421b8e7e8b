"""One record of a file has 3,000 failing traces under a resource of 2 MB. Their export, which later traces wait for, must not take
a hundred times its bytes. In the control the resource has 2 kB."""

import struct

from common import CONTROL, STREAMS, Backend, export_otlp, files, up
from harness import SERVER, give_up, new_trace, request, span, until, verdict

[file], last = files(1), new_trace()
resource = {"process.command_args": "x" * (2000 if CONTROL else 2_000_000)}
large = request([span(new_trace(), 1, kind=SERVER, error=True) for _ in range(3000)], resource=resource)
for body in (large, request([span(last, 1, kind=SERVER, error=True)])):
    file.write(struct.pack(">I", len(body)) + body)
up("--streams", STREAMS, "--input", "otlp-proto").wait(120)
sizes = []
backend = Backend(lambda handler, _: sizes.append(len(handler.body)))
export_otlp(backend.url)
until(lambda: len(backend.ids()) == 3001 or sum(sizes) > 100 * len(large), 120) or give_up("the export did not end")
verdict(len(backend.ids()) < 3001, f"{len(backend.ids())} of 3,001 traces took {sum(sizes) // len(large)} times the bytes of their record")
