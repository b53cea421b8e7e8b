#!/usr/bin/env python3
"""One producer writes something vast to a file, while another writes two failing traces a second. Those must be out within 10 s, and every span must come out once.

case=resource  One record has 3,000 failing spans under a resource of 4 MB (bug 95). Only the other traces are read back.
case=leak      One failing ID is on 200,000 spans a second, for 10 s (bug 88).
case=held      300,000 traces are held at once on nodes of 64MiB, and then their callees come (bug 89). Here the budget counts, and not the wait.
"""
from collections import Counter
from common import *

case, (ours, theirs), vast = option("case", "resource"), files(2), new_trace()
framed = lambda body: struct.pack(">I", len(body)) + body
if case == "resource":
    records, count, pace = [framed(request([span(vast, n + 1, 1 if n else None, error=True) for n in range(3000)], "vast", {"text": os.urandom(2_000_000).hex()}))], 0, 0
elif case == "leak":
    records, count, pace = [framed(request([span(vast, n + 1, 1 if n else None, str(n), error=n == 0) for n in range(at, at + 2000)], "vast")) for at in range(0, 2_000_000, 2000)], 2_000_000, 0.01
else:
    groups, timeout = [[new_trace() for _ in range(1000)] for _ in range(300)], {"rpc.system": "grpc", "server.address": "stock", "rpc.grpc.status_code": 4}
    records = [framed(request([span(it, 1, None, "call", CLIENT, True, timeout) for it in group], "vast")) for group in groups]
    records, count, pace = records + [framed(request([span(it, 2, 1, "callee", SERVER) for it in group], "vast")) for group in groups], 600_000, 0.1
peaks, sent, seen, is_on = watch_memory(), {}, {}, True
up("--follow", "--collectors", 2, "--assemblers", 2, "--input", "otlp-proto", "--reach-time", "6s", *["--memory", "64MiB", "--assembler-memory", "64MiB"] * (case == "held"))
follower = start(ETG, "cat", "--follow", "--format", "lines", "--service", "shop", "--store", STORE, stdout=subprocess.PIPE)
background(lambda: [seen.setdefault(it[:32].decode(), now()) for it in follower.stdout])


def innocent():
    while is_on:
        ours.write(record([span(trace := new_trace(), error=True)]))
        sent[trace.hex()] = now()
        time.sleep(0.5)


writing = background(innocent)
time.sleep(5)
began = now()
for n, it in enumerate(records):
    time.sleep(max(0, began + n * pace - now()))
    theirs.write(it)
time.sleep(20)
is_on = False
writing.join()
until(lambda: sent.keys() <= seen.keys(), 200) or finish(1, f"{len(sent.keys() - seen.keys())} other traces are not out after 200 s")
longest = max(seen[id] - at for id, at in sent.items())
end_files()
until(lambda: follower.poll() is not None, 300) or finish(1, "the store was not finished")
(traces, _), (late, _) = (output("--service", "vast"), output("--late")) if count else [({}, "")] * 2
spans = Counter((id, name) for found in (traces, late) for id, outputs in found.items() for names in outputs for name in names)
is_wrong = len(spans) != count or spans.total() != count or any(len(it) > 1 for it in traces.values()) or case == "held" and bool(late)
finish(is_wrong or (max(peaks.values()) > 67.1 if case == "held" else longest > 10),
       f"{len(spans)} of {count} spans came out, {spans.total() - len(spans)} again, and {len(late)} traces have late ones; other traces waited up to {longest:.1f} s; peaks in MB: {peaks}")
