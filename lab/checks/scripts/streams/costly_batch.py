#!/usr/bin/env python3
"""One small zstd batch in Kafka must not keep a later trace waiting for over 10 s (bug 42). With case=window it fills a window of 128 MiB, and with case=newlines it has a billion empty lines."""
from common import *
from brokers import Kafka, record_head

kafka, block = Kafka(), lambda kind, size, data, is_last=0: (size << 3 | kind << 1 | is_last).to_bytes(3, "little") + data
up("--input", "lines", "--collectors", 2, streams=kafka.topic("spans"))
time.sleep(4), kafka.produce("spans", line("a", error=True))
until(lambda: "a" in output()[0], 60) or finish(2, "no trace came out")
window, byte, blocks = {"window": (b"\x88", b"x", 800), "newlines": (b"\x58", b"\n", 8000)}[option("case", "window")]
head = record_head(blocks << 17)
kafka.produce_batch("spans", b"\x28\xb5\x2f\xfd\x00" + window + block(0, len(head), head) + block(1, 1 << 17, byte) * blocks + block(0, 1, b"\0", 1), codec=4)
kafka.produce("spans", line("b", error=True))
began, is_out = now(), until(lambda: "b" in output()[0], 120)
finish(now() - began > 10, f"the next trace was {'' if is_out else 'not '}out after {now() - began:.1f} s")
