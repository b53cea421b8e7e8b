"""A store of version 13 reads Kafka. This release reads a record of 20 MB, and is rolled back before `etg upgrade`,
while that record is within the lookback. The earlier release must go on, and output a later error.

With control=1 the record has 2 MB.
"""

import time

import common
from common import CONTROL, Kafka, etg, logged, output, up
from harness import CACHE, ETG, give_up, new_trace, request, say, span, until, verdict

kafka = Kafka(more="message.max.bytes=90000000\n")
topic = kafka.topic("spans", 1, max_message_bytes=90_000_000)
producer = kafka.producer(message_max_bytes=90_000_000)


def write(*spans):
    producer.produce("spans", request(spans))
    producer.flush(60) == 0 or give_up("Kafka takes no records")


def run(program, trace, *spans):
    """Runs a release while `spans` and an error of `trace` are written. Returns whether that trace is output."""
    common.ETG = str(program)
    cluster = up("--streams", topic, "--reach-time", "1s", "--sender-retry", "1s")
    common.ETG = ETG
    spans and write(*spans)
    write(span(trace, error=True))
    until(lambda: time.sleep(1) or trace.hex() in output() or cluster.poll() is not None, 45)
    say("exit code:", cluster.poll(), etg("status")[1][:300])
    cluster.terminate()
    cluster.wait(60)
    return trace.hex() in output()


earlier, late = CACHE / "etg-57fcce70", new_trace()
healthy = [span(new_trace(), tags={"text": "x" * 2000}) for _ in range(1_000 if CONTROL else 10_000)]
run(earlier, new_trace()) and run(ETG, new_trace(), span(late), *healthy) or give_up("no output", logged())
is_output = run(earlier, late)
say(logged(count=3))
verdict(not is_output, f"the error after the rollback is output: {is_output}")
