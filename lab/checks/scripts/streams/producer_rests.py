#!/usr/bin/env python3
"""Spans as lines, with a reach of 5 s. A stream fails for `seconds` (0.9) just before a trace's reach ends. The producer's write fails, and it rests for `rest` (2.5 s) before it retries.

stream=file   The file is away.
stream=kafka  The broker's port resets all packets. That needs nftables, and a network namespace of its own.
"""
from common import *
from brokers import Kafka

seconds, rest = option("seconds", 0.9), option("rest", 2.5)
if option("stream", "file") == "kafka":
    kafka = Kafka()
    up("--input", "lines", "--collectors", 2, "--reach-time", "5s", streams=kafka.topic("spans"))
    nft = lambda rules: subprocess.run(["nft", rules], check=True)
    nft("add table inet t; add chain inet t c { type filter hook input priority 0; }")
    write = lambda data: kafka.produce("spans", data)
    fail, mend = lambda: nft(f"add rule inet t c tcp dport {kafka.ports[0]} reject with tcp reset"), lambda: nft("flush chain inet t c")
else:
    write, path = files(1)[0].write, STREAMS / "s000.log"
    up("--follow", "--collectors", 2, "--reach-time", "5s")
    fail, mend = lambda: path.rename(HOME / "away"), lambda: (HOME / "away").rename(path)
write(line("f", error=True))
until(lambda: output()[0], 60) or finish(2, "the cluster does not work")

ids = [f"a{n}" for n in range(5)]
for id in ids:
    time.sleep(3)
    write(line(id, "error", error=True))
    time.sleep(3.7)
    fail(), time.sleep(seconds), mend()
    time.sleep(rest - 0.1)
    write(line(id, "second", start=2))
    until(lambda: id in output()[0], 60) or finish(1, "a trace was never output")
traces, warnings = output()
partial = [id for id in ids if traces[id] != [["error", "second"]]]
finish(bool(partial), f"{len(partial)} of {len(ids)} traces are partial, and {warnings.count('incomplete')} are marked")
