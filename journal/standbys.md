# Standbys

**The problem.** The loss of an assembler is to keep the 10 s, of which healthy nodes use over 8. A new table has no spans, so it pulls all that its pending rows have. With timeouts, those lie in the last 15 s of
the streams, and each of a Collector's full batches has some. At 2M spans/s, twelve collectors then inflate 30M spans again, which by calculation takes them 1.8 s beside their other work. No saving of round trips makes up for that.

| Option | |
|---|---|
| Fewer round trips | Built. See [bug 70](bugs/70-takeover-on-a-slow-bucket.md) |
| Save held rows as soon as they are held | Not built. A takeover would still read the last 9 s, and every held trace would be stored a third time |
| Collectors keep the failed traces' spans compressed | Not built. By calculation 25 s of them would fit 100 MB each |
| **A second assembler takes the same steps** | Built, as `--standby` |

The standby gets each call after the owner has answered it, and works out only the digest. Had both got it at once, the standby would be past a window whose part the owner never published.

| Longest wait in the simulator, on a bucket of 100 ms with one shard | Without | With |
|---|---|---|
| An idle assembler crashes | 7.7 s | 7.7 s |
| The owner crashes | 8.4 s | 7.7 s |
| The owner is paused | 9.0 s | 8.3 s |
| The leader crashes; is paused | 8.5 s; 9.1 s | 8.6 s; 9.1 s |

| `target-assembler-lost` at 2M spans/s, one run each | Without | With |
|---|---|---|
| Assemblers, in ns a span | 1,995 | 3,790 |
| Collectors | 1,862 | 2,684 |
| The leader's mean wait for a window | 0.81 s | 1.09 s |

The waits of those two runs say nothing about the takeover, since [senders were throttled](bugs/920-slow-acknowledgements-throttle-a-collector.md) in both. 120 seeds with faults passed with standbys.

**It is off by default.** It adds half to the cluster's CPU time and 0.3 s to every window of an incident, to save a few seconds once in a rare fault.
