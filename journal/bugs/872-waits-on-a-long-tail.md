# 872. On a bucket with a long tail, a surge or a slow request passes the 10 s

**Status:** open. The machine was busy, so the figures need a quiet one

**How it showed.** On a bucket of 30 ms with a long tail, the load rose twentyfold and an assembler was paused. A third of the traces waited over 10 s, and up to 12 s, at f06f837b. With another seed at c5662ae2 it took 9.6 s.
On one of 150 ms with such a tail, a slow request counted as an outage of the log although nothing had failed, and traces waited up to 13.6 s, and 11.8 s at c5662ae2. Bursts of 50 MB were acknowledged after 2.1 s there. Every trace was whole.

**Cause.** Not traced. The first resembles [70](70-takeover-on-a-slow-bucket.md).

**Since then.** It was tried to count no outage for a cut that all receivers have answered within 2.5 s. That failed `a_slow_bucket_is_named`, and was undone. On a bucket of 150 ms, the cut after a receiver's first write takes several round trips in a row.
Before that change, on a busy machine, the first check had waits of 8.6 s without a fault and 15.8 s beside a killed and paused assembler. The second had 12.7 s, and acknowledgements of up to 2.9 s. Neither was run after it.

**Tests.** `lab/checks/receivers/run ETG --seed 296307789 shards-follow-load`, and `--seed 533463002 overlapping-writes`. They are not listed as expected failures.
