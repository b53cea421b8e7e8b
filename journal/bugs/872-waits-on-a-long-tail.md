# 872. On a bucket with a long tail, a surge or a slow request passes the 10 s

**Status:** open. The machine was busy, so the figures need a quiet one

**How it showed.** On a bucket of 30 ms with a long tail, the load rose twentyfold and an assembler was paused. A third of the traces waited over 10 s, and up to 12 s, at f06f837b. With another seed at c5662ae2 it took 9.6 s.
On one of 150 ms with such a tail, a slow request counted as an outage of the log although nothing had failed, and traces waited up to 13.6 s, and 11.8 s at c5662ae2. Bursts of 50 MB were acknowledged after 2.1 s there. Every trace was whole.

**Cause.** Not traced. The first resembles [70](70-takeover-on-a-slow-bucket.md).

**Tests.** `lab/checks/receivers/run ETG --seed 296307789 shards-follow-load`, and `--seed 533463002 overlapping-writes`. They are not listed as expected failures.
