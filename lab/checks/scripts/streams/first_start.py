#!/usr/bin/env python3
"""A new store's stream of OTLP is out of reach for 15 s at its first start, and all assemblers are lost in that time. Others start when the stream is back.

Two producers had spans of the same traces. One gets its errors through at once. The other backs off as a Collector may, for 16 s more. The traces must be whole.

stream=file    The file is away. With `kafka`, the broker's port resets all packets.
lost=early     The assemblers are killed 0.6 s after they listen. With `unstored` they run for 10 s, in which no plan can be stored. With `late` one can.
collectors=kept  With `lost`, they are restarted with the assemblers.
"""
from common import *
from brokers import Kafka

LOST, PORTS = option("lost", "early"), {"collector": [free_port(), free_port()], "assembler": [free_port(), free_port()]}
if option("stream", "file") == "kafka":
    kafka = Kafka()
    streams, follow, nft = ["--streams", kafka.topic("spans")], [], lambda rules: subprocess.run(["nft", rules], check=True)
    nft("add table inet t; add chain inet t c { type filter hook input priority 0; }")
    write = lambda spans: kafka.produce("spans", request(spans))
    fail, mend = lambda: nft(f"add rule inet t c tcp dport {kafka.ports[0]} reject with tcp reset"), lambda: nft("flush chain inet t c")
else:
    file, path, streams, follow = files(1)[0], STREAMS / "s000.log", ["--streams", STREAMS], ["--follow"]
    write = lambda spans: file.write(record(spans))
    fail, mend = lambda: path.rename(HOME / "away"), lambda: (HOME / "away").rename(path)
etg("init", *streams, "--input", "otlp-proto", "--reach-time", "6s")[0] == 0 or finish(2, "no store was made")
collectors = start_workers("collector", PORTS, *streams, *follow)
until(lambda: all(map(listens, PORTS["collector"])), 30) or finish(2, "the collectors did not start")

fail()
back, ids = now() + 15, [new_trace() for _ in range(40)]
errors, leaves = [span(it, 1, None, "root", SERVER, True) for it in ids], [span(it, 2, 1, "leaf") for it in ids]
with no_plan_is_stored() if LOST == "unstored" else contextlib.nullcontext():
    assemblers = start_workers("assembler", PORTS, *streams)
    until(lambda: any(map(listens, PORTS["assembler"])), 10) or finish(2, "no assembler started: " + problems(1))
    time.sleep(0.6 if LOST == "early" else 10)
    [stop(it) for it in assemblers]
say(len(list(Path(STORE).glob("windows/*/*.plan"))), "plans were stored")
time.sleep(max(0, back - now()))
mend()
if option("collectors", "kept") == "lost":
    [stop(it) for it in collectors]
    start_workers("collector", PORTS, *streams, *follow)
start_workers("assembler", PORTS, *streams)
for n in range(4):
    write(errors[n::4]), time.sleep(1)
time.sleep(12)
write(leaves)

until(lambda: time.sleep(1) or len(output()[0]) == len(ids), 90) or finish(1, "some traces were never output")
traces, warnings = output()
partial = sum([sorted(it) for it in outputs] != [["leaf", "root"]] for outputs in traces.values())
finish(bool(partial), f"{partial} of {len(ids)} traces are partial, and {warnings.count('incomplete')} are marked")
