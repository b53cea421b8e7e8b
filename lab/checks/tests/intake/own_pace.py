"""No fault, and no overload. One sender's own behaviour must not delay another service's traces. Control: that sender's spans have the
right times. how=replay: it uploads recorded spans one request at a time, at a quarter of the pace at which they were recorded.
how=upstream: it forwards 40 requests a second to a bucket, whatever the answers take. Its own source falls 30 s behind, and stays
there. how=clocks: as that, but it is prompt, and its hosts' clocks are off by up to `skew` seconds. how=restart: as replay, but it is
prompt, its clock is 25 s slow, and the receiver is away for 25 s once."""

import itertools
import random
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import Cluster, Exporter
from harness import SERVER, background, new_trace, now, option, request, say, sleep_until, span, verdict

how, control, seconds = option("how", "replay"), option("control", 0), option("seconds", 120)
c = Cluster(
    1,
    bucket=option("bucket", int(how in ("upstream", "clocks"))),
    settings=["--lookback", f"{option('lookback', 300)}s"],
    flags={"receiver": ["--log-size", option("log", "")] * bool(option("log", ""))},
)
seen, ip, sent, began, count = c.follow(), c.receivers[0].ip, {}, now(), [0]
other, canary, clocks = Exporter([ip]), Exporter([ip]), [option("skew", 10) * (n / 10 - 1) for n in range(21)]


def send():
    t, host = now() - began, random.randrange(21)
    lag = 0 if control else dict(replay=86400 + 0.75 * t, upstream=min(30, max(0, t - 10) * 0.7), clocks=clocks[host], restart=25)[how]
    other.post(
        request(
            [span(new_trace(), start=time.time() - lag, tags={"pad": random.randbytes(option("pad", 0)).hex()})],
            f"other{host * (how == 'clocks')}",
        )
    ) == 200 or time.sleep(0.5)
    count[0] += 1


def load():
    pool = ThreadPoolExecutor(100)
    for n in itertools.count():
        send() if how in ("replay", "restart") else (sleep_until(began + n / option("rate", 40)), pool.submit(send))


[background(load) for _ in range(option("threads", 1))]
how == "restart" and background(lambda: (time.sleep(5), c.receivers[0].kill(), time.sleep(25), c.receivers[0].start()))
while now() < began + seconds:
    trace = new_trace()
    if canary.post(request([span(trace, kind=SERVER, error=True)], "canary")) == 200:
        sent[trace.hex()] = now()
    time.sleep(1)
waits = [(at - began, seen.get(id, now()) - at, id in seen) for id, at in sent.items()]
say("sent:wait", " ".join(f"{at:.0f}:{'>' * (not out)}{wait:.0f}" for at, wait, out in waits[::6]), "|", c.status())
took = sorted(it[1] - it[0] for it in other.tries)
worst = max(it[1] for it in waits if how != "restart" or it[0] > 110)
verdict(
    worst > 16,
    f"the longest wait of an innocent trace is {worst:.0f} s. The other sender had {count[0] / seconds:.0f} answers a second, "
    f"in a median of {took[len(took) // 2] * 1000:.0f} ms",
)
