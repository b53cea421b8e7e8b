# 76. At 2M spans/s, bursts of timeouts or late errors wait far over 10 s

**Status:** open
**Known issue:** At 2M spans/s with a fifth of the traces failing, traces wait up to 45 s on a bucket of 50 ms if the failures are timeouts, and 29 s if an assembler is lost then. If errors come 30 s after their other spans, they wait up to 77 s on such a bucket and 37 s from Kafka. The answers stay right; more collectors have helped with late errors on a folder.

**How it showed.** In single runs of the benchmarks, on 32 cores that did other work too: see [old blocks](../old-blocks.md#still-missed). They have not been repeated since.

**Cause.** Not diagnosed. A step's phases run one after another on one thread, a stand-in has two shards for that thread, and a window that is late makes the next one
too large for the collectors' caches.

**Fix.** Not tried. A scale model in the simulator, with 200 traces a second, small caches and late errors on a bucket of 50 ms, keeps the 10 s. So the cause is
probably CPU time, of which the simulator knows little.

**Cost.** None yet.

**Tests.** No test in CI shows it, as it takes the full rate. Each of these scenarios checks the limit on waits, and has missed it:

```sh
etg-lab bench real-timeouts real-late-errors --local-bucket 50ms
etg-lab bench real-late-errors --kafka
etg-lab bench real-timeouts --kill assembler-3
```
